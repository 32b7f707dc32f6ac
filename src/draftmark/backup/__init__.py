"""The commands that direct a backup and a restore. docs/backup.md describes the format."""
