# Errors of the client and of `consume` could quote a password

**Found by.** A review of these errors after the gateway's log was found to hold tokens.

**Symptom.** Errors named a gateway URL with its credentials, the "port" of a registry URL whose password has a slash,
and the "property" `sasl.password: secret`. A token with a trailing CR was already refused without being quoted.

**Cause.** Libraries quote the text that they cannot parse.

**Fix.** These inputs are checked first, and refused without quoting them.

**Cost.** A gateway URL cannot have credentials. They replaced the token in the request, so it never worked against a
gateway.

**Test.** `test_errors_quote_no_credentials` in `tests/client/test_client.py`; `test_errors_quote_no_password` in
`tests/client/test_consume.py`.
