"""The linearizable metadata store and the records that it holds."""
