"""On-disk formats: the write-ahead log, row segments and model files."""
