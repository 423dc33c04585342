import java.io.*;
import java.lang.reflect.*;
import java.nio.file.*;
import java.util.*;
import org.apache.hadoop.hbase.*;
import org.apache.hadoop.hbase.client.*;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Writes every version of every cell as the CSV that `tern import --escaped` takes. It reads from whatever the hbase-site.xml on the
 * class path names: HBase, or Cloud Bigtable through Google's adapter. Usage: Dump TABLE FILE [START [END]]
 */
public class Dump {
  public static void main(String[] args) throws Exception {
    byte[] start = Bytes.toBytesBinary(args.length > 2 ? args[2] : ""), end = Bytes.toBytesBinary(args.length > 3 ? args[3] : "");
    int order = end.length == 0 ? -1 : Bytes.compareTo(start, end);
    if (order > 0) throw new IllegalArgumentException("START comes after END");
    Path partial = Path.of(args[1] + ".partial"); // So that a dump that fails cannot pass for a whole one.
    try (Connection connection = ConnectionFactory.createConnection(HBaseConfiguration.create());
        Writer out = Files.newBufferedWriter(partial)) {
      out.write("key,family,qualifier,timestamp,value\n");
      if (order == 0) { // Both stores would take equal bounds for some rows.
        System.err.println("START is END, so there are no rows.");
      } else if (connection.getClass().getName().startsWith("com.google.cloud.bigtable.")) {
        fromBigtable(connection, args[0], start, end, out);
      } else {
        fromHBase(connection, args[0], start, end, out);
      }
    }
    Files.move(partial, Path.of(args[1]));
  }

  static void write(Writer out, byte[] key, byte[] family, byte[] qualifier, long micros, byte[] value) throws IOException {
    out.write(String.join(",", field(key), field(family), field(qualifier), Long.toString(micros), field(value)) + "\n");
  }

  static String field(byte[] bytes) {
    return '"' + Bytes.toStringBinary(bytes).replace("\"", "\"\"") + '"';
  }

  static void fromHBase(Connection connection, String table, byte[] start, byte[] end, Writer out) throws IOException {
    Scan scan = new Scan().readAllVersions().setCacheBlocks(false).withStartRow(start).withStopRow(end);
    try (ResultScanner rows = connection.getTable(TableName.valueOf(table)).getScanner(scan)) {
      for (Result row : rows) {
        for (Cell cell : row.rawCells()) {
          write(out, row.getRow(), CellUtil.cloneFamily(cell), CellUtil.cloneQualifier(cell), Math.multiplyExact(cell.getTimestamp(), 1000),
              CellUtil.cloneValue(cell));
        }
      }
    }
  }

  /**
   * HBase's API has milliseconds, and the adapter keeps only one version from each. So this reads with the Bigtable client
   * that the adapter contains. It uses reflection, so that this file also compiles where there is only HBase.
   */
  static void fromBigtable(Connection connection, String table, byte[] start, byte[] end, Writer out) throws Exception {
    String shaded = "com.google.bigtable.repackaged.com.google.", data = shaded + "cloud.bigtable.data.v2.";
    Class<?> clients = Class.forName(data + "BigtableDataClient"), queries = Class.forName(data + "models.Query"),
        rows = Class.forName(data + "models.Row"), cells = Class.forName(data + "models.RowCell"), strings = Class.forName(shaded + "protobuf.ByteString");
    Method toString = strings.getMethod("copyFrom", byte[].class), toBytes = strings.getMethod("toByteArray"),
        keyOf = rows.getMethod("getKey"), cellsOf = rows.getMethod("getCells"), family = cells.getMethod("getFamily"),
        qualifier = cells.getMethod("getQualifier"), timestamp = cells.getMethod("getTimestamp"), value = cells.getMethod("getValue");

    Object query = queries.getMethod("create", String.class).invoke(null, table);
    queries.getMethod("range", strings, strings)
        .invoke(query, start.length == 0 ? null : toString.invoke(null, start), end.length == 0 ? null : toString.invoke(null, end));
    Object settings = connection.getClass().getMethod("getBigtableSettings").invoke(connection);
    settings = settings.getClass().getMethod("getDataSettings").invoke(settings);
    try (AutoCloseable client = (AutoCloseable) clients.getMethod("create", Class.forName(data + "BigtableDataSettings")).invoke(null, settings)) {
      for (Object row : (Iterable<?>) clients.getMethod("readRows", queries).invoke(client, query)) {
        byte[] key = (byte[]) toBytes.invoke(keyOf.invoke(row));
        for (Object cell : (List<?>) cellsOf.invoke(row)) {
          write(out, key, Bytes.toBytes((String) family.invoke(cell)), (byte[]) toBytes.invoke(qualifier.invoke(cell)), (long) timestamp.invoke(cell),
              (byte[]) toBytes.invoke(value.invoke(cell)));
        }
      }
    }
  }
}
