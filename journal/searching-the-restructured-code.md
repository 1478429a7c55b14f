# Searching the restructured code
