"""What a process sets up for itself: configuration, format versions, logs, TLS, S3 and the kernel cache."""
