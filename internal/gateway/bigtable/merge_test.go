package bigtable

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
	"github.com/terntables/tern/test/clustertest"
)

// putSingle sets f:q of a row, by MutateRow or by MutateRows. Only calls like these are merged.
func putSingle(ctx context.Context, gateway pb.BigtableClient, table, row, value string, asBatch bool) error {
	put := rawSet("f", 1000)
	put.GetSetCell().ColumnQualifier, put.GetSetCell().Value = []byte("q"), []byte(value)
	if !asBatch {
		return errorOf(gateway.MutateRow(ctx, &pb.MutateRowRequest{TableName: fullName(table), RowKey: []byte(row), Mutations: []*pb.Mutation{put}}))
	}
	responses, err := drain(gateway.MutateRows(ctx, &pb.MutateRowsRequest{
		TableName: fullName(table), Entries: []*pb.MutateRowsRequest_Entry{{RowKey: []byte(row), Mutations: []*pb.Mutation{put}}},
	}))
	if err != nil {
		return err
	}
	return status.ErrorProto(responses[0].Entries[0].Status)
}

// withMerging runs a test by the fake clock, on a connection and a table that the gateway knows, and so merges the writes of.
func withMerging(t *testing.T, test func(_ *testing.T, _ *wiretest.Cluster, put func(context.Context, int) error)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := wiretest.Start(t)
		gateway := serveInMemory(t, cluster)
		testkit.Check(t, putSingle(t.Context(), gateway, wiretest.Table, "first", "", false))
		synctest.Wait()
		test(t, cluster, func(ctx context.Context, i int) error {
			return putSingle(ctx, gateway, wiretest.Table, fmt.Sprint("row-", i), fmt.Sprint(i), i%2 == 0)
		})
		time.Sleep(time.Minute) // For probes and look-ups to run out.
	})
}

func together(n int, f func(int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { f(i) })
	}
	all.Wait()
}

func TestSmallWritesShareCallsAndAreEachAppliedOnce(t *testing.T) {
	withMerging(t, func(t *testing.T, cluster *wiretest.Cluster, put func(context.Context, int) error) {
		cluster.Applied = func(string) error { time.Sleep(5 * time.Millisecond); return nil }
		together(1000, func(i int) {
			if err := put(t.Context(), i); err != nil || fmt.Sprint(cluster.Values(fmt.Sprint("row-", i))) != fmt.Sprint([]int{i}) {
				t.Errorf("write %d: %v", i, err)
			}
		})
		if calls := cluster.Calls(string(wire.Write), wiretest.Servers[:]...); calls > 50 {
			t.Errorf("they took %d calls", calls)
		}
	})
}

func TestALoneSmallWriteDoesNotWaitForOthers(t *testing.T) {
	withMerging(t, func(t *testing.T, _ *wiretest.Cluster, put func(context.Context, int) error) {
		began := time.Now()
		for i := range 20 {
			testkit.Check(t, put(t.Context(), i))
		}
		testkit.Equal(t, "the time that they took", time.Since(began), 0)
	})
}

func TestARefusalOfAMergedWriteIsItsOwn(t *testing.T) {
	withMerging(t, func(t *testing.T, cluster *wiretest.Cluster, put func(context.Context, int) error) {
		began := time.Now()
		cluster.Applied = func(string) error { time.Sleep(5 * time.Millisecond); return nil }
		cluster.Refuse = func(_ string, row []byte) error {
			if bytes.HasSuffix(row, []byte("3")) && time.Since(began) < 2*time.Second {
				return slowDown()
			} else if bytes.HasSuffix(row, []byte("4")) {
				return errs.New(errs.Invalid, "never")
			}
			return nil
		}
		together(200, func(i int) {
			err := put(t.Context(), i)
			wantCode(t, fmt.Sprint("write ", i), err, map[int]codes.Code{4: codes.InvalidArgument}[i%10])
			if took := time.Since(began); took > 200*time.Millisecond != (i%10 == 3) {
				t.Errorf("write %d took %v", i, took)
			}
		})
	})
}

func TestTheEndOfAMergedCallEndsNoOther(t *testing.T) {
	withMerging(t, func(t *testing.T, cluster *wiretest.Cluster, put func(context.Context, int) error) {
		cluster.Applied = func(string) error { time.Sleep(500 * time.Millisecond); return nil }
		together(300, func(i int) {
			ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{time.Minute, time.Minute, 100 * time.Millisecond}[i%3])
			defer cancel()
			if i%3 == 1 {
				time.AfterFunc(time.Duration(i)*20*time.Microsecond, cancel)
			}
			if err := put(ctx, i); (err == nil) != (i%3 == 0) || len(cluster.Values(fmt.Sprint("row-", i))) > 1 {
				t.Errorf("write %d: %v", i, err)
			}
		})
	})
}

func TestMergedWritesWhoseAnswerIsLostAreUnknownAndNotSentAgain(t *testing.T) {
	withMerging(t, func(t *testing.T, cluster *wiretest.Cluster, put func(context.Context, int) error) {
		cluster.Applied = func(string) error { time.Sleep(50 * time.Millisecond); return wiretest.ErrSever }
		together(100, func(i int) {
			if err := put(t.Context(), i); status.Code(err) != codes.Unavailable || notApplied(err) {
				t.Errorf("write %d: got %v, want an unknown outcome", i, err)
			}
			if values := cluster.Values(fmt.Sprint("row-", i)); len(values) != 1 {
				t.Errorf("write %d has left %q", i, values)
			}
		})
	})
}

func TestAMergedWriteThatWasGivenUpBeforeItReachedAGatewayUndoesNoLaterOne(t *testing.T) {
	const key = "truck-7"
	u := serveCluster(t)
	table := u.create(t, "t")
	for _, unheard := range []bool{true, false} {
		network := &holdingNetwork{method: "given-up", held: make(chan struct{}), release: make(chan struct{}), thenMute: unheard}
		held := dial(t, u.conn.Target(), grpc.WithContextDialer(network.Dial))
		for range 2 { // The gateway comes to know the connection.
			testkit.Check(t, putSingle(t.Context(), held.rawData, "t", key, "first", false))
		}
		ctx, cancel := context.WithCancel(t.Context())
		go func() { <-network.held; cancel() }()
		wantCode(t, "the call that was held up", putSingle(ctx, held.rawData, "t", key, "given-up", false), codes.Canceled)
		fill(t, table, key)
		close(network.release)
		time.Sleep(500 * time.Millisecond)
		testkit.Equal(t, "the row", rowOf(t, table, key), "f:q@1="+key)
	}
}

// The writes have left the gateway, and are held up for less than an attempt lasts.
func TestMergedWritesOnTheirWayUndoNoneMadeAfterAnUnheardCancellation(t *testing.T) {
	const rows, mark = 48, "held-up"
	seeds := clustertest.Start(t, clustertest.Options{}).Seeds()
	other := serve(t, seeds)
	for _, name := range []string{"same", "other"} {
		held, release := make(chan struct{}), make(chan struct{})
		hold, letGo := sync.OnceFunc(func() { close(held) }), sync.OnceFunc(func() { close(release) })
		gateway := serveOver(t, hookedNetwork{before: func(p []byte) {
			if bytes.Contains(p, []byte(mark)) {
				hold()
				<-release
			}
		}}, seeds)
		table := other.create(t, name)
		if name == "same" {
			table = gateway.data.Open(name)
		}
		outer := &holdingNetwork{method: "no call has this", thenMute: true}
		cutOff := dial(t, gateway.conn.Target(), grpc.WithContextDialer(outer.Dial))
		for range 2 {
			testkit.Check(t, putSingle(t.Context(), cutOff.rawData, name, "first", "", false))
		}
		keys := make([]string, rows)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			<-held
			time.Sleep(50 * time.Millisecond)
			outer.struck.Store(true)
			cancel()
		}()
		together(rows, func(i int) {
			keys[i] = fmt.Sprint("truck-", i)
			_ = putSingle(ctx, cutOff.rawData, name, keys[i], mark, i%2 == 0)
		})
		time.AfterFunc(500*time.Millisecond, letGo) // The later writes may share a call with one that is held up.
		fill(t, table, keys...)
		letGo()
		time.Sleep(400 * time.Millisecond)
		for _, key := range keys {
			testkit.Equal(t, "the row", rowOf(t, table, key), "f:q@1="+key)
		}
	}
}

// Each caller reads its own writes, while others overwrite busy rows and cancel calls that are merged with them.
func TestMergedWritesAreReadBackAmongBusyRowsAndCancellations(t *testing.T) {
	u := serveCluster(t)
	table := u.create(t, "t", "own-2", "own-5")
	var working atomic.Int32
	working.Store(16)
	together(48, func(i int) {
		for n := 0; i >= 16 && working.Load() > 0; n++ {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(time.Duration(n%40)*500*time.Microsecond, cancel)
			_ = putSingle(ctx, u.rawData, "t", fmt.Sprint("busy-", n%3), "v", n%2 == 0)
		}
		for n := 0; i < 16 && n < 20; n++ {
			key, value := fmt.Sprint("own-", i), fmt.Sprint(n)
			if err := putSingle(t.Context(), u.rawData, "t", key, value, n%2 == 0); err != nil {
				if !strings.Contains(err.Error(), "stood still") { // On a starved machine.
					t.Error(err)
				}
			} else if row, err := table.ReadRow(t.Context(), key); err != nil || len(row["f"]) != 1 || string(row["f"][0].Value) != value {
				t.Errorf("after write %d, %s is %v (%v)", n, key, row, err)
			}
		}
		if i < 16 {
			working.Add(-1)
		}
	})
}

func TestSmallWritesAreStillMergedAfterOneSyncHasAnsweredThemAll(t *testing.T) {
	withMerging(t, func(t *testing.T, cluster *wiretest.Cluster, put func(context.Context, int) error) {
		const beat, beats, each = 3 * time.Millisecond, 50, 20
		began := time.Now()
		cluster.Applied = func(string) error { time.Sleep(beat - time.Since(began)%beat); return nil }
		together(beats*each, func(i int) {
			time.Sleep(time.Duration(i) * beat / each)
			wantCode(t, "a write", put(t.Context(), i), codes.OK)
		})
		if calls := cluster.Calls(string(wire.Write), wiretest.Servers[:]...); calls > 4*beats {
			t.Errorf("they took %d calls", calls)
		}
	})
}

// rudeConn lets a test speak out of turn on a caller's socket, or spoil its answers to pings.
type rudeConn struct {
	net.Conn
	ignoresPings atomic.Bool
}

func (c *rudeConn) Write(p []byte) (int, error) {
	pingAnswer := []byte{0, 0, 8, byte(http2.FramePing), byte(http2.FlagPingAck), 0, 0, 0, 0}
	if at := bytes.Index(p, pingAnswer); at >= 0 && c.ignoresPings.Load() {
		const unknownType = 0xee
		p = bytes.Clone(p)
		p[at+3] = unknownType
	}
	return c.Conn.Write(p)
}

func TestConnectionsShareWritesAndNoneHoldsUpTheOthers(t *testing.T) {
	const connections, beat, beats, each = 8, 3 * time.Millisecond, 30, 16
	for name, spoil := range map[string]func(*rudeConn){
		"answers no ping": func(c *rudeConn) { c.ignoresPings.Store(true) },
		"takes no answer": func(c *rudeConn) {
			_ = http2.NewFramer(c, nil).WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, rude := wiretest.Start(t), new(rudeConn)
			dial := dialInMemory(t, cluster)
			gateways := []pb.BigtableClient{dial(func(c net.Conn) net.Conn { rude.Conn = c; return rude })}
			for len(gateways) < connections {
				gateways = append(gateways, dial())
			}
			for _, gateway := range gateways {
				testkit.Check(t, putSingle(t.Context(), gateway, wiretest.Table, "row-first", "", false))
			}
			synctest.Wait()
			spoil(rude)
			began := time.Now()
			cluster.Applied = func(string) error { time.Sleep(beat - time.Since(began)%beat); return nil }
			together(beats*each, func(i int) {
				time.Sleep(time.Duration(i) * beat / each)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				sent, row := time.Now(), fmt.Sprint("row-", i)
				err := putSingle(ctx, gateways[i%connections], wiretest.Table, row, "v", false)
				if i%connections > 0 && (err != nil || time.Since(sent) > 4*beat || len(cluster.Values(row)) != 1) {
					t.Errorf("beside a caller that %s, write %d took %v: %v", name, i, time.Since(sent), err)
				} else if i%connections == 0 && (err == nil || rude.ignoresPings.Load() && len(cluster.Values(row)) > 0) {
					t.Errorf("write %d of a caller that %s has left %q: %v", i, name, cluster.Values(row), err)
				}
			})
			if calls := cluster.Calls(string(wire.Write), wiretest.Servers[:]...); calls > beats*each/3 {
				t.Errorf("beside a caller that %s, they took %d calls", name, calls)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestCallersWhoAwaitEachAnswerDoNotWaitForTheBeat(t *testing.T) {
	withMerging(t, func(t *testing.T, cluster *wiretest.Cluster, put func(context.Context, int) error) {
		const callers, each, commit = 16, 100, 700 * time.Microsecond
		began := time.Now()
		cluster.Applied = func(string) error { time.Sleep(commit); return nil }
		together(callers, func(i int) {
			for range each {
				wantCode(t, "a write", put(t.Context(), i), codes.OK)
			}
		})
		if took := time.Since(began); took > 2*each*commit {
			t.Errorf("they took %v", took)
		}
	})
}

// distantConn takes longer to answer a ping than the connections of a round wait for each other at first.
type distantConn struct{ net.Conn }

func (c distantConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte{0, 0, 8, byte(http2.FramePing), byte(http2.FlagPingAck), 0, 0, 0, 0}) {
		time.Sleep(2500 * time.Microsecond)
	}
	return c.Conn.Write(p)
}

func TestDistantConnectionsShareWritesToo(t *testing.T) {
	const connections, beat, beats, each = 32, 3 * time.Millisecond, 30, 32
	synctest.Test(t, func(t *testing.T) {
		cluster := wiretest.Start(t)
		dial := dialInMemory(t, cluster)
		var gateways []pb.BigtableClient
		for i := range connections {
			gateways = append(gateways, dial(func(c net.Conn) net.Conn { return distantConn{c} }))
			testkit.Check(t, putSingle(t.Context(), gateways[i], wiretest.Table, "row-first", "", false))
		}
		synctest.Wait()
		began := time.Now()
		cluster.Applied = func(string) error { time.Sleep(beat - time.Since(began)%beat); return nil }
		together(beats*each, func(i int) {
			time.Sleep(time.Duration(i) * beat / each)
			if err := putSingle(t.Context(), gateways[i%connections], wiretest.Table, fmt.Sprint("row-", i), "v", false); err != nil {
				t.Errorf("write %d: %v", i, err)
			}
		})
		if calls := cluster.Calls(string(wire.Write), wiretest.Servers[:]...); calls > 100 { // With a round for each connection they took 126.
			t.Errorf("they took %d calls", calls)
		}
		time.Sleep(time.Minute)
	})
}
