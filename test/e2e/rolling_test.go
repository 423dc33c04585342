package e2e

import (
	"context"
	encoding "encoding/binary"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"cloud.google.com/go/bigtable"
	"google.golang.org/api/option"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

const counters = "counters"

// stockClient is Google's, with its own retries and no others. Several addresses stand
// for a name in DNS that has them all.
func (r *rig) stockClient(gateways ...local.Node) *bigtable.Table {
	names := manual.NewBuilderWithScheme("gateways")
	var state resolver.State
	for _, n := range gateways {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: n.Bigtable})
	}
	names.InitialState(state)
	conn, err := grpc.NewClient("gateways:///", grpc.WithResolvers(names), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	r.must(err)
	config := bigtable.ClientConfig{MetricsProvider: bigtable.NoopMetricsProvider{}}
	client, err := bigtable.NewClientWithConfig(r.ctx, "p", "i", config, option.WithGRPCConn(conn))
	r.must(err)
	r.Cleanup(func() { _ = client.Close() })
	return client.Open(counters)
}

// callers returns clients that each count in a row of their own, and check every answer.
// An increment cannot be sent twice, so no retry can hide a call that was broken off.
func (r *rig) callers() map[string]func(row string, n int64) error {
	native, servers := r.client.Table(counters), r.WithRole(local.Server)
	ofAll, ofOne := r.stockClient(servers...), r.stockClient(servers[0])
	expect := func(got, want int64, err error) error {
		if err == nil && got != want {
			return fmt.Errorf("got %d, want %d", got, want)
		}
		return err
	}
	number := func(row bigtable.Row) int64 {
		if len(row["f"]) == 0 {
			return 0
		}
		return int64(encoding.BigEndian.Uint64(row["f"][0].Value))
	}
	return map[string]func(string, int64) error{
		"native": func(row string, n int64) error {
			got, err := native.Increment(r.ctx, []byte(row), "f", nil, 1)
			for _, scanning := range native.Scan(r.ctx, api.All()) {
				err = errors.Join(err, scanning)
			}
			return expect(got, n, err)
		},
		"Bigtable, of all gateways": func(row string, n int64) error {
			change := bigtable.NewReadModifyWrite()
			change.Increment("f", "", 1)
			got, err := ofAll.ApplyReadModifyWrite(r.ctx, row, change)
			return expect(number(got), n, err)
		},
		"Bigtable, of one gateway": func(row string, n int64) error {
			change := bigtable.NewMutation()
			change.Set("f", "", 1000, encoding.BigEndian.AppendUint64(nil, uint64(n)))
			failures, err := ofOne.ApplyBulk(r.ctx, []string{row}, []*bigtable.Mutation{change})
			got, reading := ofOne.ReadRow(r.ctx, row)
			return expect(number(got), n, errors.Join(errors.Join(failures...), err, reading))
		},
	}
}

// unnoticed runs some work under load, of which no call may fail.
func (r *rig) unnoticed(work func()) {
	family := api.Family{Name: "f", Rule: api.Rule{MaxVersions: 1}}
	r.must(r.client.CreateTable(r.ctx, api.Schema{Name: counters, Families: []api.Family{family}}, []byte("1"), []byte("2"), []byte("3")))
	stopLoad := r.load()
	ctx, stop := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for name, call := range r.callers() {
		for tablet := range 4 {
			running.Go(func() {
				n, longest := int64(0), time.Duration(0)
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					n++
					began := time.Now()
					if err := call(fmt.Sprint(tablet, name), n); err != nil {
						r.Errorf("%s, at %s: %v", name, time.Now().Format(time.StampMilli), err)
						return
					}
					longest = max(longest, time.Since(began))
				}
				r.Logf("%s: %d calls, the longest of %v", name, n, longest)
			})
		}
	}
	work()
	stop()
	if failed := stopLoad(); failed > 0 {
		r.Errorf("%d batches failed", failed)
	}
	r.must(r.readAll(r.ctx))
}

// terminate stops a node as systemd does.
func (r *rig) terminate(name string) {
	r.signal(syscall.SIGTERM, name)
	r.awaitEnd(name)
}

func (r *rig) awaitEnd(name string) {
	r.await(name+" has ended", func() error {
		if syscall.Kill(r.node(name).PID, 0) == nil {
			return errors.New("it runs")
		}
		return nil
	})
}

func TestARollingRestartShowsClientsNoError(t *testing.T) {
	r := newRig(t, local.Options{Masters: 3, ServerArgs: []string{"--log-bytes=8MiB"}})
	r.store(2)
	r.unnoticed(func() {
		for _, name := range r.names(local.Master, local.Store, local.Server) {
			time.Sleep(300 * time.Millisecond)
			r.terminate(name)
			time.Sleep(300 * time.Millisecond)
			r.restart(name)
		}
		time.Sleep(300 * time.Millisecond)
	})
	r.awaitSound()
}
