# Scheduling synopses
