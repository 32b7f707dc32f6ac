"""The synopses of a gateway host: a log-structured merge of model files into runs that all of its processes map."""
