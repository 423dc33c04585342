package e2e

import (
	"cmp"
	encoding "encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"golang.org/x/sync/errgroup"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// heapVariant is a way to fill a server's memtables.
type heapVariant struct {
	tablets, rows, batchRows int
	// put adds the nth write of a device to a batch.
	put func(batch *api.Batch, device, n int)
}

const heapDevices = 20_000

func deviceKey(device int) []byte { return encoding.BigEndian.AppendUint64(nil, uint64(device)) }

func readingKey(device, n int) []byte {
	return encoding.BigEndian.AppendUint64(deviceKey(device), uint64(n))
}

func readingValue() []byte {
	value := make([]byte, 80)
	encoding.LittleEndian.PutUint64(value, testkit.Dice.Uint64())
	return value
}

func putReading(batch *api.Batch, device, n int) {
	batch.Put(readingKey(device, n), "f", nil, 1000, readingValue())
}

var heapVariants = map[string]heapVariant{
	"few tablets":  {16, 1_000_000, 1000, putReading},
	"many tablets": {2000, 1_000_000, 1000, putReading},
	"five columns and text keys": {200, 200_000, 1000, func(batch *api.Batch, device, n int) {
		row := fmt.Appendf(deviceKey(device), "/fleet/europe/reading/%d", n)
		for column := range 5 {
			batch.Put(row, "f", fmt.Append(nil, "column", column), 1000, fmt.Appendf(nil, `{"v":%d}`, testkit.Dice.Uint32()))
		}
	}},
	"overwrites": {200, 1_000_000, 1000, func(batch *api.Batch, device, _ int) { putReading(batch, device, 0) }},
	"large values": {200, 4000, 20, func(batch *api.Batch, device, n int) {
		batch.Put(readingKey(device, n), "f", nil, 1000, noise(device, 33<<10))
	}},
}

// gauge returns the value of a metric that has no labels.
func (r *rig) gauge(node local.Node, name string) int64 {
	_, page := httpGet(node.HTTP, "/metrics")
	return r.gaugeOn(page, node, name)
}

func (r *rig) gaugeOn(page string, node local.Node, name string) int64 {
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindStringSubmatch(page)
	if match == nil {
		r.Fatalf("%s has no metric %s", node.Name, name)
	}
	value, err := strconv.ParseFloat(match[1], 64)
	r.must(err)
	return int64(value)
}

// heapReading is a server's live heap, and what its memtables reported in the same scrape.
type heapReading struct{ heap, memtables int64 }

// rest does not change when a memtable is packed or flushed, as the catalog's may be at any time.
func (h heapReading) rest() int64 { return h.heap - h.memtables }

// liveHeap is the least of several readings, since one may meet the 3 to 5 MB of a listing of the catalog.
// Each collects garbage twice, which also empties every sync.Pool.
func (r *rig) liveHeap(node local.Node) heapReading {
	var readings [5]heapReading
	for i := range readings {
		time.Sleep(30 * time.Millisecond)
		for range 2 {
			if code, _ := httpGet(node.HTTP, "/debug/pprof/heap?gc=1"); code != 200 {
				r.Fatalf("asking %s to collect garbage: status %d", node.Name, code)
			}
		}
		_, page := httpGet(node.HTTP, "/metrics")
		readings[i] = heapReading{r.gaugeOn(page, node, "go_memstats_heap_alloc_bytes"), r.gaugeOn(page, node, "tern_server_buffer_bytes")}
	}
	return slices.MinFunc(readings[:], func(a, b heapReading) int { return cmp.Compare(a.rest(), b.rest()) })
}

// heapRig is one server with the table "t".
type heapRig struct {
	*rig
	server     local.Node
	tablets    int
	cacheBytes int64
	empty      int64 // The live heap before the first write.
}

func newHeapRig(t *testing.T, tablets int, cacheBytes int64) *heapRig {
	if testkit.Racing() {
		t.Skip("the race detector makes these writes too slow")
	}
	args := []string{"--pprof", "--buffer-bytes=96MiB", fmt.Sprint("--cache-bytes=", cacheBytes)}
	r := &heapRig{rig: newRig(t, local.Options{Servers: 1, ServerArgs: args}), tablets: tablets, cacheBytes: cacheBytes}
	r.server = r.WithRole(local.Server)[0]
	var cuts [][]byte
	for i := 1; i < tablets; i++ {
		cuts = append(cuts, deviceKey(i*heapDevices/tablets))
	}
	r.must(r.client.CreateTable(r.ctx, api.Schema{Name: "t", Families: []api.Family{{Name: "f"}}}, cuts...))
	r.empty = r.liveHeap(r.server).heap
	return r
}

func (r *heapRig) fill(v heapVariant) {
	for from := 0; from < v.rows; from += v.batchRows {
		var batch api.Batch
		for i := from; i < from+v.batchRows; i++ {
			v.put(&batch, i*7919%heapDevices, i/heapDevices)
		}
		r.must(r.client.Table("t").Write(r.ctx, &batch))
	}
}

// check returns the live heap outside the memtables.
func (r *heapRig) check(when string) int64 {
	// Nothing counts the connections, the catalog rows or the end of the log.
	const slackBytes, slackPerTablet = 10 << 20, 3 << 10
	r.await("no flush or compaction runs", func() error {
		if r.gauge(r.server, "tern_server_debt_bytes") > 0 || r.gauge(r.server, "tern_server_flushing") > 0 {
			return errors.New("one does")
		}
		return nil
	})
	now := r.liveHeap(r.server)
	heap, memtables := now.heap-r.empty, now.memtables
	r.Logf("%s, the heap has grown by %d bytes. The memtables report %d, and the cache may have %d", when, heap, memtables, r.cacheBytes)
	if heap > memtables*21/20+r.cacheBytes+slackBytes+slackPerTablet*int64(r.tablets) {
		r.Errorf("%s, the server holds memory that it does not count", when)
	}
	return now.rest()
}

func TestAServersLiveHeapIsWhatItAccountsFor(t *testing.T) {
	for name, v := range heapVariants {
		t.Run(name, func(t *testing.T) {
			r := newHeapRig(t, v.tablets, 1<<20)
			r.fill(v)
			r.check("after the writes")
			r.must(r.client.Flush(r.ctx, "t"))
			r.check("after a flush")
		})
	}
}

// A restart empties the cache, so all that the heap gains after it is due to the reads.
func TestAFullBlockCacheTakesNoMoreHeapThanItsBudget(t *testing.T) {
	const cacheBytes, slackBytes = 8 << 20, 1 << 20
	for _, name := range []string{"few tablets", "many tablets", "large values"} {
		t.Run(name, func(t *testing.T) {
			v := heapVariants[name]
			r := newHeapRig(t, v.tablets, cacheBytes)
			r.fill(v)
			r.must(r.client.Flush(r.ctx, "t"))
			r.kill(r.server.Name)
			r.restart(r.server.Name)
			r.await("every tablet serves", func() error { return r.countRows(api.All(), v.rows, api.Once()) })
			cold := r.check("after a restart")

			for range 2 { // A full cache takes a block only at its second read.
				r.must(r.countRows(api.All(), v.rows))
			}
			for device := 0; device < heapDevices; device += 7 {
				for _, err := range r.client.Table("t").Scan(r.ctx, api.Prefix(deviceKey(device))) {
					r.must(err)
				}
				_, err := r.client.Table("t").Get(r.ctx, readingKey(device, 0))
				r.must(err)
			}
			switch gained := r.check("after cold scans") - cold; {
			case gained > cacheBytes+slackBytes:
				t.Errorf("the scans have left %d bytes, and the cache may have %d", gained, cacheBytes)
			case gained < cacheBytes/3:
				t.Errorf("the scans have left only %d bytes, so they did not fill the cache", gained)
			}
		})
	}
}

func (r *heapRig) countRows(rows api.RowSet, want int, options ...api.ReadOption) error {
	got := 0
	for _, err := range r.client.Table("t").Scan(r.ctx, rows, options...) {
		if err != nil {
			return err
		}
		got++
	}
	if got != want {
		r.Fatalf("a scan returned %d rows of %d", got, want)
	}
	return nil
}

// The gateway is part of the server's process, and has a client of its own.
func TestTheBigtableAPILeavesNoUncountedHeap(t *testing.T) {
	const table, rows, batchRows, callers = "projects/p/instances/i/tables/t", 400_000, 1000, 8
	r := newHeapRig(t, 2000, 2<<20)
	gateway := pb.NewBigtableClient(r.gatewayOf(r.server, api.Credentials{}))
	write := func(caller int) error {
		for from := caller * batchRows; from < rows; from += callers * batchRows {
			request := &pb.MutateRowsRequest{TableName: table}
			for i := from; i < from+batchRows; i++ {
				one := setCell(readingKey(i*7919%heapDevices, i/heapDevices), readingValue())
				request.Entries = append(request.Entries, &pb.MutateRowsRequest_Entry{RowKey: one.RowKey, Mutations: one.Mutations})
			}
			stream, err := gateway.MutateRows(r.ctx, request)
			for err == nil {
				_, err = stream.Recv() // The reads show that every entry was applied.
			}
			if !errors.Is(err, io.EOF) {
				return err
			}
		}
		return nil
	}
	read := func(caller int) error {
		from, until := deviceKey(caller*heapDevices/callers), deviceKey((caller+1)*heapDevices/callers)
		part := &pb.RowRange{StartKey: &pb.RowRange_StartKeyClosed{StartKeyClosed: from}, EndKey: &pb.RowRange_EndKeyOpen{EndKeyOpen: until}}
		stream, err := gateway.ReadRows(r.ctx, &pb.ReadRowsRequest{TableName: table, Rows: &pb.RowSet{RowRanges: []*pb.RowRange{part}}})
		cells := 0
		for err == nil {
			var reply *pb.ReadRowsResponse
			reply, err = stream.Recv()
			cells += len(reply.GetChunks())
		}
		if !errors.Is(err, io.EOF) || cells != rows/callers {
			return fmt.Errorf("a scan ended after %d cells: %w", cells, err)
		}
		return nil
	}
	atOnce := func(call func(caller int) error) {
		var group errgroup.Group
		for caller := range callers {
			group.Go(func() error { return call(caller) })
		}
		r.must(group.Wait())
	}

	atOnce(write)
	r.check("after the writes")
	atOnce(read)
	r.check("after scans of the memtables")
	r.must(r.client.Flush(r.ctx, "t"))
	atOnce(read)
	r.check("after a flush and cold scans")
}

// Without a remedy, all of the writes would be live, and the collector would never rest.
func TestAServerWhoseBudgetsExceedItsMemoryUsesLessOfThem(t *testing.T) {
	const limit, megabytes = 128 << 20, 200
	r := newRig(t, local.Options{
		Servers:    1,
		ServerArgs: []string{"--pprof", "--buffer-bytes=1GiB", "--cache-bytes=1GiB"},
		PerNode:    map[string]local.NodeOptions{"server-1": {Env: []string{fmt.Sprint("GOMEMLIMIT=", limit)}}},
	})
	for range megabytes {
		r.write(1000)
	}
	r.verify()
	if heap := r.liveHeap(r.node("server-1")).heap; heap > limit {
		t.Errorf("the live heap has %d bytes, and the limit is %d", heap, limit)
	}
	r.must(lacks(r.logOf("server-1"), []string{"memory is short"}))
}
