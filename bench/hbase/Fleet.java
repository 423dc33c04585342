import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.*;
import org.apache.hadoop.hbase.client.*;
import org.apache.hadoop.hbase.io.compress.Compression;
import org.apache.hadoop.hbase.io.encoding.DataBlockEncoding;
import org.apache.hadoop.hbase.regionserver.BloomType;
import org.apache.hadoop.hbase.regionserver.ConstantSizeRegionSplitPolicy;
import org.apache.hadoop.hbase.util.Bytes;

/** The fleet workload of docs/developing/workload.md, through the HBase client. Started by `run`. */
public final class Fleet {
  static final long EPOCH = 1_800_000_000_000L, SECOND = 1_000_000_000L;
  static final int WRITERS = 16, BATCH = 1000, IN_FLIGHT = 4, DAY_ROWS = 4320, CYCLE_MS = 20_000;
  static final int READING_BYTES = 16 + 80, WRITES_PER_SCAN = 400;
  static final byte[] FAMILY = {'r'}, QUALIFIER = {'v'};
  static final Map<String, String> FLAGS = new TreeMap<>();

  final int devices = flag("devices"), regions = flag("regions");
  final long seed = Long.parseUnsignedLong(FLAGS.get("seed"));
  final int readingsPerCycle = devices + devices / 100 * 19;
  final Cluster cluster = new Cluster();
  final AsyncTable<?> table = ConnectionFactory.createAsyncConnection(Cluster.CONF).get().getTable(Cluster.TABLE);
  final Writer[] writers = new Writer[WRITERS];
  /** Which of a batch's parallel calls carries a device, and an ordinary device's place in its writer's cycle. */
  final int[] call = new int[devices], slot = new int[devices];
  final List<Integer> byRank = new ArrayList<>();
  final double[] zipf;
  final Random random = new Random(seed);

  public static void main(String[] args) {
    Thread.setDefaultUncaughtExceptionHandler((thread, e) -> fail(e));
    for (int i = 1; i < args.length; i++) FLAGS.put(args[i].split("=")[0], args[i].split("=")[1]);
    try {
      switch (args[0]) {
        case "await-hdfs" -> Cluster.awaitHdfs();
        case "await-hbase" -> Cluster.awaitHBase();
        case "recover" -> System.out.println(json(new Cluster().recover()));
        default -> System.out.println(json(new Fleet().run()));
      }
    } catch (Exception e) {
      fail(e);
    }
    Runtime.getRuntime().halt(0);
  }

  static synchronized void fail(Throwable e) {
    e.printStackTrace();
    System.out.println(json(map("ok", false, "error", e.toString())));
    Runtime.getRuntime().halt(1);
  }

  Fleet() throws Exception {
    for (int w = 0; w < WRITERS; w++) writers[w] = new Writer(w);
    for (int device = 0; device < devices; device++) if (period(device) == CYCLE_MS) byRank.add(device);
    Collections.shuffle(byRank, random);
    zipf = new double[byRank.size()];
    double sum = 0;
    for (int rank = 0; rank < zipf.length; rank++) zipf[rank] = sum += Math.pow(rank + 1, -0.99);
  }

  // ---- Rows

  static long mix(long x) {
    x += 0x9E3779B97F4A7C15L;
    x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }

  long base(int device) {
    return mix(seed ^ mix(device));
  }

  int period(int device) {
    return device >= devices / 2 && device < devices / 2 + devices / 100 ? 1000 : CYCLE_MS;
  }

  long time(int device, long n) {
    return EPOCH + n * period(device) + Long.remainderUnsigned(base(device), period(device));
  }

  static byte[] key(long device, long t) {
    return ByteBuffer.allocate(16).putLong(device).putLong(t).array();
  }

  static byte[] value(long b, long n) {
    long h = mix(b ^ n);
    return ByteBuffer.allocate(80).order(ByteOrder.LITTLE_ENDIAN)
        .putLong(b & 15)
        .putLong(n)
        .putLong((b >>> 8 & 0xFFFFFF) + 250 * n + (h & 127))
        .putLong((b >>> 16 & 0x3FFFFFFF) + 40 * n + (h >>> 8 & 1023))
        .putLong((b >>> 32 & 0x3FFFFFFF) + 55 * n + (h >>> 18 & 1023))
        .putLong(h >>> 28 & 127)
        .putLong((h >>> 35 & 0xFFFF) % 360)
        .putLong(1000 - n / 8 % 1000)
        .putLong(800 + (h >>> 51 & 63))
        .putLong(mix(h))
        .array();
  }

  // ---- Writers

  record Reading(int device, int n, long t) {}

  /** A writer's stream repeats every 20 simulated seconds; a position counts readings from its start. */
  final class Writer {
    final List<Reading> cycle = new ArrayList<>();
    final Semaphore window = new Semaphore(IN_FLIGHT);
    /** First position to end position of each unacknowledged batch. */
    final TreeMap<Long, Long> pending = new TreeMap<>();
    long sent;
    /** Simulated time of the next reading to send, while this writer runs. */
    volatile long clock = Long.MAX_VALUE;

    Writer(int w) {
      for (int device = 0; device < devices; device++) {
        if ((mix(device) & WRITERS - 1) != w) continue;
        for (int n = 0; n < CYCLE_MS / period(device); n++) cycle.add(new Reading(device, n, time(device, n)));
      }
      cycle.sort(Comparator.comparingLong(Reading::t));
      for (int i = 0; i < cycle.size(); i++) slot[cycle.get(i).device] = i;
    }

    long timeAt(long position) {
      return cycle.get((int) (position % cycle.size())).t + position / cycle.size() * CYCLE_MS;
    }

    /** How many of an ordinary device's readings are acknowledged with no gap. */
    synchronized long acknowledged(int device) {
      long settled = pending.isEmpty() ? sent : pending.firstKey();
      for (long n = (settled - slot[device] + cycle.size() - 1) / cycle.size(); ; n++) {
        long position = n * cycle.size() + slot[device];
        var batch = pending.floorEntry(position);
        if (position >= sent || batch != null && position < batch.getValue()) return n;
      }
    }

    /** Writes until `end` on the real clock or `cycles` on the simulated one. Rate 0 is flat out. */
    void write(long rate, long start, long end, long cycles, Waits waits) {
      long limit = cycles * cycle.size(), origin = timeAt(sent);
      double nanosPerSimulatedMs = (double) SECOND * readingsPerCycle / CYCLE_MS / rate;
      long lead = 16L * BATCH * WRITERS * CYCLE_MS / readingsPerCycle; // 16 batches, in simulated ms
      while (sent < limit && System.nanoTime() < end) {
        long from = sent, to = Math.min(from + BATCH, limit), due = 0;
        clock = timeAt(from);
        if (rate > 0) {
          due = start + (long) ((timeAt(to - 1) - origin) * nanosPerSimulatedMs);
          if (due >= end) break;
        } else {
          for (Writer other : writers) while (clock - lead > other.clock) LockSupport.parkNanos(1_000_000);
        }
        Collection<List<Put>> calls = puts(from, to);
        if (rate > 0) sleepUntil(due);
        window.acquireUninterruptibly();
        send(calls, from, to, rate > 0 ? due : System.nanoTime(), waits);
      }
      clock = Long.MAX_VALUE;
      window.acquireUninterruptibly(IN_FLIGHT);
      window.release(IN_FLIGHT);
    }

    Collection<List<Put>> puts(long from, long to) {
      Map<Integer, List<Put>> calls = new HashMap<>();
      for (long position = from; position < to; position++) {
        Reading r = cycle.get((int) (position % cycle.size()));
        long n = r.n + position / cycle.size() * (CYCLE_MS / period(r.device)), t = timeAt(position);
        calls.computeIfAbsent(call[r.device], c -> new ArrayList<>())
            .add(new Put(key(r.device, t), true).addColumn(FAMILY, QUALIFIER, t, value(base(r.device), n)));
      }
      return calls.values();
    }

    void send(Collection<List<Put>> calls, long from, long to, long due, Waits waits) {
      synchronized (this) {
        pending.put(from, to);
        sent = to;
      }
      CompletableFuture.allOf(calls.stream().map(table::putAll).toArray(CompletableFuture[]::new))
          .whenComplete((done, error) -> {
            if (error != null) fail(error);
            waits.add(due);
            synchronized (this) {
              pending.remove(from);
            }
            window.release();
          });
    }
  }

  long readings() {
    return Arrays.stream(writers).mapToLong(w -> w.sent).sum();
  }

  // ---- Dashboards

  /** Scans a device's last day and checks it. The wait ends when the last row has arrived. */
  void scan(int device, long due, Waits waits) {
    long first = writers[(int) (mix(device) & WRITERS - 1)].acknowledged(device) - DAY_ROWS;
    long from = time(device, first), to = time(device, first + DAY_ROWS - 1), b = base(device);
    List<Result> rows = new ArrayList<>(DAY_ROWS);
    try (Table t = cluster.connection.getTable(Cluster.TABLE);
        ResultScanner scanner = t.getScanner(new Scan()
            .withStartRow(key(device, from)).withStopRow(key(device, to), true).setTimeRange(from, to + 1)
            .setCaching(2 * DAY_ROWS).setMaxResultSize(16 << 20).setReadType(Scan.ReadType.PREAD))) {
      for (Result row; (row = scanner.next()) != null; ) rows.add(row);
    } catch (java.io.IOException e) {
      fail(e);
    }
    waits.add(due);
    if (rows.size() != DAY_ROWS) throw new AssertionError("device " + device + ": " + rows.size() + " rows");
    for (int i = 0; i < DAY_ROWS; i++) {
      Cell[] cells = rows.get(i).rawCells();
      long t = from + (long) i * CYCLE_MS;
      if (cells.length != 1 || cells[0].getTimestamp() != t || !CellUtil.matchingRows(cells[0], key(device, t))
          || !CellUtil.matchingColumn(cells[0], FAMILY, QUALIFIER)
          || !CellUtil.matchingValue(cells[0], value(b, first + i))) {
        throw new AssertionError("device " + device + ": reading " + (first + i) + " is wrong");
      }
    }
  }

  void dashboards(long rate, long start, long end, Waits waits) {
    long perSecond = flag("scans") > 0 ? flag("scans") : rate > 0 ? rate / WRITES_PER_SCAN : 200;
    ExecutorService pool = Executors.newFixedThreadPool(48);
    for (long i = 0, count = (end - start) / SECOND * perSecond; i < count; i++) {
      long due = start + i * SECOND / perSecond;
      int found = Arrays.binarySearch(zipf, random.nextDouble() * zipf[zipf.length - 1]);
      int device = byRank.get(found < 0 ? -found - 1 : found);
      sleepUntil(due);
      pool.execute(() -> scan(device, due, waits));
    }
    pool.shutdown();
    while (!pool.isTerminated()) LockSupport.parkNanos(1_000_000);
  }

  // ---- Phases

  void createTable() throws Exception {
    Admin admin = cluster.admin;
    if (admin.tableExists(Cluster.TABLE)) {
      admin.disableTable(Cluster.TABLE);
      admin.deleteTable(Cluster.TABLE);
    }
    TableDescriptor descriptor = TableDescriptorBuilder.newBuilder(Cluster.TABLE)
        .setDurability(Durability.FSYNC_WAL)
        .setRegionSplitPolicyClassName(ConstantSizeRegionSplitPolicy.class.getName())
        .setMaxFileSize((long) flag("split-mb") << 20)
        .setColumnFamily(ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
            .setDataBlockEncoding(DataBlockEncoding.valueOf(FLAGS.get("encoding")))
            .setCompressionType(Compression.Algorithm.valueOf(FLAGS.get("compression")))
            .setBloomFilterType(BloomType.NONE) // a row filter cannot serve a range scan
            .build())
        .build();
    byte[][] cuts = new byte[regions - 1][];
    for (int i = 1; i < regions; i++) cuts[i - 1] = key((long) i * devices / regions, 0);
    if (regions == 1) admin.createTable(descriptor);
    else admin.createTable(descriptor, cuts);
    admin.balancerSwitch(false, true);

    // A server applies one call's regions one after another, with an fsync each. Parallel calls share fsyncs.
    Map<ServerName, Integer> seen = new HashMap<>();
    for (HRegionLocation at : cluster.connection.getRegionLocator(Cluster.TABLE).getAllRegionLocations()) {
      int first = (int) Bytes.toLong(Arrays.copyOf(at.getRegion().getStartKey(), 8));
      Arrays.fill(call, first, devices, seen.merge(at.getServerName(), 1, Integer::sum) % flag("fanout"));
    }
  }

  enum Phase { FILL, STEADY, IDLE }

  Map<String, Object> phase(Phase phase, long rate, int seconds) throws Exception {
    Cluster.Usage before = Cluster.Usage.now();
    long readingsBefore = readings(), start = System.nanoTime();
    long end = phase == Phase.FILL ? Long.MAX_VALUE : start + seconds * SECOND;
    long cycles = phase == Phase.FILL ? DAY_ROWS : Integer.MAX_VALUE;
    Waits batches = new Waits(), scans = new Waits();
    List<Thread> threads = new ArrayList<>();
    if (phase != Phase.IDLE) {
      for (Writer w : writers) {
        if (!w.cycle.isEmpty()) threads.add(new Thread(() -> w.write(rate, start, end, cycles, batches)));
      }
    }
    if (phase != Phase.FILL) threads.add(new Thread(() -> dashboards(rate, start, end, scans)));
    threads.forEach(Thread::start);
    int files = 0;
    for (Thread thread : threads) {
      do {
        thread.join(2000);
        files = Math.max(files, cluster.mostStoreFiles());
      } while (thread.isAlive());
    }
    Cluster.Usage after = Cluster.Usage.now();
    long readings = readings() - readingsBefore;
    double cpu = after.cpuSeconds() - before.cpuSeconds(), elapsed = (after.nanos() - start) / 1e9;
    Map<String, Object> result = map("seconds", elapsed, "server_cores", cpu / elapsed);
    if (phase != Phase.IDLE) {
      result.putAll(map("asked_per_s", rate, "readings_per_s", readings * SECOND / (batches.last - start),
          "cpu_s_per_million", cpu * 1e6 / readings, "batch_ms", batches.summary(),
          "longest_ack_gap_ms", batches.longestGap / 1e6));
    }
    if (phase != Phase.FILL) result.put("scan_ms", scans.summary());
    result.putAll(map("most_files", files, "most_files_at_end", cluster.mostStoreFiles()));
    System.err.println(phase + " " + json(result));
    return result;
  }

  Map<String, Object> run() throws Exception {
    createTable();
    Map<String, Object> result = map("ok", true, "store", "hbase " + cluster.admin.getClusterMetrics().getHBaseVersion(),
        "flags", FLAGS, "cold_start_s", Long.parseLong(Files.readString(Cluster.WORK.resolve("cold-start-ms")).trim()) / 1e3);
    Cluster.Usage before = Cluster.Usage.now();
    result.put("fill", phase(Phase.FILL, 0, 0));

    List<Object> steps = new ArrayList<>();
    if (flag("seconds") > 0) {
      long[] rates = Arrays.stream(FLAGS.get("rate").split(",")).mapToLong(Long::parseLong).toArray();
      if (flag("warmup") > 0) phase(Phase.STEADY, rates[0], flag("warmup"));
      for (long rate : rates) steps.add(phase(Phase.STEADY, rate, flag("seconds")));
    }
    result.put("steady", steps);

    long stopped = System.nanoTime();
    cluster.settle();
    Cluster.Usage after = Cluster.Usage.now();
    result.putAll(map("settle_s", (after.nanos() - stopped) / 1e9, "readings", readings(),
        "cpu_s_per_million", (after.cpuSeconds() - before.cpuSeconds()) * 1e6 / readings(),
        "disk_bytes_per_byte", (double) (after.diskBytes() - before.diskBytes()) / readings() / READING_BYTES,
        "stored_bytes_per_reading", cluster.storedBytesPerCell(),
        "peak_rss_gib", after.peakRssBytes() / (double) (1 << 30),
        "regions_at_end", cluster.admin.getRegions(Cluster.TABLE).size()));
    if (flag("idle") > 0) result.put("idle", phase(Phase.IDLE, 0, flag("idle")));

    if (Boolean.parseBoolean(FLAGS.get("kill"))) {
      result.put("recovery", cluster.recover());
      Waits checked = new Waits();
      for (int device = 0; device < devices; device += Math.max(1, devices / 500)) {
        if (period(device) == CYCLE_MS) scan(device, 0, checked);
      }
    }
    return result;
  }

  // ---- Reporting

  static final class Waits {
    private final List<Long> nanos = new ArrayList<>();
    long last, longestGap;

    synchronized void add(long due) {
      long now = System.nanoTime();
      if (!nanos.isEmpty()) longestGap = Math.max(longestGap, now - last);
      last = now;
      nanos.add(now - due);
    }

    synchronized Map<String, Object> summary() {
      if (nanos.isEmpty()) return map("count", 0);
      Collections.sort(nanos);
      return map("count", nanos.size(), "p50", ms(0.5), "p99", ms(0.99), "p999", ms(0.999), "max", ms(1));
    }

    private double ms(double quantile) {
      return nanos.get((int) Math.ceil(quantile * nanos.size()) - 1) / 1e6;
    }
  }

  static int flag(String name) {
    return Integer.parseInt(FLAGS.get(name));
  }

  static void sleepUntil(long due) {
    for (long left; (left = due - System.nanoTime()) > 0; ) LockSupport.parkNanos(left);
  }

  static Map<String, Object> map(Object... pairs) {
    Map<String, Object> map = new LinkedHashMap<>();
    for (int i = 0; i < pairs.length; i += 2) map.put((String) pairs[i], pairs[i + 1]);
    return map;
  }

  static String json(Object o) {
    if (o instanceof Map<?, ?> map) {
      return map.entrySet().stream().map(e -> json(e.getKey()) + ":" + json(e.getValue()))
          .collect(Collectors.joining(",", "{", "}"));
    }
    if (o instanceof List<?> list) return list.stream().map(Fleet::json).collect(Collectors.joining(",", "[", "]"));
    if (o instanceof Double d) return Double.isFinite(d) ? String.format(Locale.ROOT, "%.2f", d) : "null";
    return o instanceof String s ? '"' + s.replaceAll("[\"\\\\\\p{Cntrl}]", " ") + '"' : String.valueOf(o);
  }
}
