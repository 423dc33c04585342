package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern"
	benchapi "github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/test/clustertest"
)

// The simulation's CPU takes no time. So during a surge each call takes callCost of its server's cores,
// and a surge's writes are large enough that none shares a call. Nor do its scans. Its table has one tablet.
const (
	surgedTable   = "surged"
	callCost      = 8 * time.Millisecond
	surgeCapacity = clustertest.ServerCores * int(time.Second/callCost) // In calls a second.
	surgeDeadline = time.Second
	// mostConnections is what a server may have open. A call with a connection of its own would make over a thousand.
	mostConnections = 600
)

var (
	surgedRow = []byte("scanned")
	// ballast compresses to nothing, and a later mutation of the same write deletes it.
	ballast = make([]byte, 16<<10)
)

// surgeCall makes a write of a row, or a scan if that is nil. refused says that it surely did nothing.
type surgeCall func(ctx context.Context, row []byte) (refused bool, err error)

// surges makes calls at rates that do not depend on the answers, and keeps what they were told.
type surges struct {
	tr    *trial
	calls []surgeCall // One for each client.
	gets  bool        // Its scans through gateways name their row by its key, and so may share calls.

	mu          sync.Mutex
	made        []surged
	connections int // The most that a server has had.
}

type surged struct {
	row          []byte
	began, ended time.Time
	refused      bool
	err          error
}

var errWrongScan = errors.New("a scan gave a wrong answer")

func (tr *trial) newSurges() *surges {
	s, ctx := &surges{tr: tr}, tr.within(serviceLimit)
	tr.must(tr.admin.CreateTable(ctx, tern.Schema{Name: surgedTable, Families: oneFamily}))
	tr.must(tr.admin.Table(surgedTable).Put(ctx, surgedRow, "f", nil, nil))
	if tr.gateways {
		addrs, options := tr.reachGateways()
		for _, addr := range addrs {
			conn, err := benchapi.DialGateway(addr, tern.Credentials{}, options...)
			tr.must(err)
			tr.t.Cleanup(func() { _ = conn.Close() })
			s.calls = append(s.calls, s.through(pb.NewBigtableClient(conn)))
		}
		return s
	}
	for range 3 {
		c, err := tr.connect(ctx)
		tr.must(err)
		s.calls = append(s.calls, surgeBy(c.Table(surgedTable)))
	}
	return s
}

func surgeBy(table *tern.Table) surgeCall {
	return func(ctx context.Context, row []byte) (bool, error) {
		if row != nil {
			err := table.Apply(ctx, row, tern.Put("f", []byte("b"), 0, ballast), tern.DeleteColumn("f", []byte("b")), tern.Put("f", nil, tern.ServerTime, nil))
			return errors.Is(err, tern.ErrRefused), err
		}
		rows := 0
		for _, err := range table.Scan(ctx, tern.Prefix(surgedRow)) {
			if rows++; err != nil {
				return false, err
			}
		}
		if rows != 1 {
			return false, errWrongScan
		}
		return false, nil
	}
}

// through tries again after the code that stock clients do, as late as the gateway asks.
func (s *surges) through(stub pb.BigtableClient) surgeCall {
	const name = "projects/p/instances/i/tables/" + surgedTable
	set := func(qualifier string, micros int64, value []byte) *pb.Mutation {
		cell := &pb.Mutation_SetCell{FamilyName: "f", ColumnQualifier: []byte(qualifier), TimestampMicros: micros, Value: value}
		return &pb.Mutation{Mutation: &pb.Mutation_SetCell_{SetCell: cell}}
	}
	unload := &pb.Mutation_DeleteFromColumn_{DeleteFromColumn: &pb.Mutation_DeleteFromColumn{FamilyName: "f", ColumnQualifier: []byte("b")}}
	once := func(ctx context.Context, row []byte) error {
		if row != nil {
			mutations := []*pb.Mutation{set("b", 0, ballast), {Mutation: unload}, set("", 0, nil)}
			_, err := stub.MutateRow(ctx, &pb.MutateRowRequest{TableName: name, RowKey: row, Mutations: mutations})
			return err
		}
		start, end := &pb.RowRange_StartKeyClosed{StartKeyClosed: surgedRow}, &pb.RowRange_EndKeyOpen{EndKeyOpen: keys.Prefix(surgedRow).End}
		rows := &pb.RowSet{RowRanges: []*pb.RowRange{{StartKey: start, EndKey: end}}}
		if s.gets {
			rows = &pb.RowSet{RowKeys: [][]byte{surgedRow}}
		}
		stream, err := stub.ReadRows(ctx, &pb.ReadRowsRequest{TableName: name, Rows: rows})
		chunks := 0
		for err == nil {
			var reply *pb.ReadRowsResponse
			reply, err = stream.Recv()
			chunks += len(reply.GetChunks())
		}
		if !errors.Is(err, io.EOF) {
			return err
		} else if chunks != 1 {
			return errWrongScan
		}
		return nil
	}
	return func(ctx context.Context, row []byte) (_ bool, err error) {
		for err = once(ctx, row); status.Code(err) == codes.Unavailable && backoff.Sleep(ctx, 100*time.Millisecond) == nil; {
			err = once(ctx, row)
		}
		return false, err
	}
}

// offer makes so many times the capacity in calls, until ctx ends. The calls end in the background of running.
func (s *surges) offer(ctx context.Context, running *sync.WaitGroup, r *rand.Rand, times float64, writesIn10 int) {
	for gap := time.Duration(float64(time.Second) / times / float64(surgeCapacity)); backoff.Sleep(ctx, gap) == nil; {
		call, one := pick(r, s.calls), surged{began: time.Now()}
		if r.IntN(10) < writesIn10 {
			one.row = fmt.Appendf(nil, "written-%016x", r.Uint64())
		}
		running.Go(func() {
			ctx, cancel := context.WithTimeout(s.tr.ctx, surgeDeadline)
			defer cancel()
			one.refused, one.err = call(ctx, one.row)
			one.ended = time.Now()
			s.note(one)
		})
	}
}

func (s *surges) note(one surged) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.made = append(s.made, one); len(s.made)%64 == 0 {
		for _, n := range s.tr.servers {
			s.connections = max(s.connections, n.Connections())
		}
	}
}

// burden makes calls dear, for as long as anybody wants that.
func (c *cluster) burden() (relieve func()) {
	c.burdens.Add(1)
	return func() { c.burdens.Add(-1) }
}

// fault is a surge of two or three times the capacity. It lasts two seconds at most, since its calls cost real CPU.
func (s *surges) fault() fault {
	return fault{"surge", func(tr *trial, r *rand.Rand) (any, func()) {
		times, writesIn10 := float64(2+r.IntN(2)), pick(r, []int{0, 5, 10})
		ctx, cancel := context.WithTimeout(tr.ctx, 2*time.Second)
		var running sync.WaitGroup
		relieve := tr.burden()
		running.Go(func() {
			defer relieve()
			s.offer(ctx, &running, r, times, writesIn10)
		})
		return fmt.Sprintf("%v times the capacity, %d in 10 writes", times, writesIn10), all(cancel, running.Wait)
	}}
}

// verify requires that each write was applied once if it was acknowledged, never if it was refused, and otherwise at most once.
func (s *surges) verify() {
	versions := map[string]int{}
	for row, err := range s.tr.admin.Table(surgedTable).Scan(s.tr.within(serviceLimit), tern.All()) {
		s.tr.must(err)
		versions[string(row.Key)] = len(row.Cells)
	}
	for _, one := range s.made {
		n := versions[string(one.row)]
		if errors.Is(one.err, errWrongScan) || one.row != nil && (n > 1 || n == 0 && one.err == nil || n == 1 && one.refused) {
			s.tr.must(fmt.Errorf("a surge's call for row %q ended with %w, and the row has %d cells", one.row, one.err, n))
		}
	}
	if s.connections > mostConnections {
		s.tr.t.Errorf("a server had %d connections", s.connections)
	}
}

// TestSchedulesWithSurges is TestSchedules with surges among the faults, natively or through gateways.
func TestSchedulesWithSurges(t *testing.T) {
	withSomeSeeds(t, 64, func(t *testing.T, seed uint64, happened *tally) {
		runSchedule(t, seed, func(s *setting) { s.surging, s.gateways = true, seed%4 < 2 }, happened)
	}, "fault: surge")
}

func TestASurgeCostsWaitingAndTheClusterComesBack(t *testing.T) {
	const lasts, backWithin, prompt = 3 * time.Second, 2 * time.Second, 100 * time.Millisecond
	for _, c := range []struct {
		gateways    bool
		writesIn10  int
		times, goal float64
	}{{false, 10, 2, 0.9}, {false, 0, 5, 0.8}, {true, 10, 2, 0.9}, {true, 0, 2, 0.9}, {true, 0, 2, 1.8}} {
		inParallel(t, fmt.Sprintf("%+v", c), func(t *testing.T) {
			setting := calm()
			setting.gateways = c.gateways
			simulate(t, setting, func(tr *trial) {
				s, r := tr.newSurges(), diceOf(t)
				s.gets = c.goal > 1 // Nearly all are to be answered, whatever the capacity for calls.
				defer tr.burden()()
				var running sync.WaitGroup
				s.offer(tr.within(time.Second/2), &running, r, 0.5, c.writesIn10)
				began := time.Now()
				s.offer(tr.within(lasts), &running, r, c.times, c.writesIn10)
				s.offer(tr.within(backWithin+time.Second/2), &running, r, 0.5, c.writesIn10)
				running.Wait()

				answered, back := 0, time.Duration(0)
				for _, one := range s.made {
					if at := one.ended.Sub(began); one.err == nil && at >= 0 && at < lasts {
						answered++
					}
					if one.err != nil || one.ended.Sub(one.began) > prompt {
						back = max(back, one.began.Sub(began)-lasts)
					}
				}
				goodput := float64(answered) / lasts.Seconds() / float64(surgeCapacity)
				t.Logf("%.2f of the capacity was answered in time, on %d connections, and it was back after %v", goodput, s.connections, back)
				if goodput < c.goal || goodput > 1.05 && !s.gets || back > backWithin {
					t.Errorf("the goals are from %v to all of it, and %v", c.goal, backWithin)
				}
				s.verify()
			})
		})
	}
}
