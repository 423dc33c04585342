"""Scans rows of which one is cut over several responses, and prints their keys and sizes."""

from google.cloud.bigtable import data

table = data.BigtableDataClient(project="p").get_table("i", "wide")
for row in table.read_rows(data.ReadRowsQuery()):
    print(row.row_key.decode(), len(row.cells[0].value), end=" ")
