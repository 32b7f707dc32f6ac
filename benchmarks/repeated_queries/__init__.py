"""An analyst's repeated queries under ingest, before and after the models learn from them."""
