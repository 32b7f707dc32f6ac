"""Authenticated, multiplexed calls between the processes of a cluster."""

from draftmark.rpc.client import RpcClient
from draftmark.rpc.method import Empty, Method, format_address, parse_address
from draftmark.rpc.server import RpcServer

__all__ = ["Empty", "Method", "RpcClient", "RpcServer", "format_address", "parse_address"]
