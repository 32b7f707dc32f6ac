import httpx

from draftmark.client.transport import Transport


def test_concurrent_requests_spread_over_the_working_gateways():
    transport, hosts = Transport(["http://a", "http://down", "http://c"], "token", None), []

    def send_request(nested_count):
        transport.send_request("GET", f"/{nested_count}", response_timeout_s=1, retry_timeout_s=1)

    def handle_request(request):
        hosts.append(request.url.host)
        if request.url.host == "down":
            raise httpx.ConnectError("refused")
        if nested_count := int(request.url.path[1:]):
            send_request(nested_count - 1)
        return httpx.Response(200)

    transport._http = httpx.Client(transport=httpx.MockTransport(handle_request))
    for nested_count in (0, 0, 3, 0):
        send_request(nested_count)
    assert hosts == ["a", "a", "a", "down", "c", "c", "a", "c"]
