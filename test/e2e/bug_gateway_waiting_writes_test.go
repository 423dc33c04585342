package e2e

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	public "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// docs/design/guarantees.md: a request waits at most "one second, while the row's server runs".
// Writes that wait for a frozen server keep the gateway's budget of large requests, so nobody else's can get in.
func TestBugWaitingWritesShutOutHealthyTablets(t *testing.T) {
	testkit.Slow(t)
	cluster, err := local.Start(t.Context(), local.Options{Binary: binary(t), Dir: t.TempDir()})
	must(t, err)
	t.Cleanup(cluster.Stop)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client, err := public.Connect(ctx, cluster.Seeds()...)
	must(t, err)
	defer client.Close()
	settings, err := client.Settings(ctx)
	must(t, err)
	settings.Automatic = false
	must(t, client.SetSettings(ctx, settings))

	servers := cluster.WithRole(local.Server)
	healthy, frozen := servers[0], servers[1]
	must(t, client.CreateTable(ctx, public.Schema{Name: "t", Families: []public.Family{{Name: "f"}}}, []byte("m")))
	must(t, client.Move(ctx, "t", []byte("a"), healthy.Name))
	must(t, client.Move(ctx, "t", []byte("z"), frozen.Name))
	connect := func(row string) bigtablepb.BigtableClient {
		conn, err := grpc.NewClient(healthy.Bigtable, grpc.WithTransportCredentials(insecure.NewCredentials()))
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		gateway := bigtablepb.NewBigtableClient(conn)
		_, err = gateway.MutateRow(ctx, setCell([]byte(row), nil))
		must(t, err)
		return gateway
	}
	ingest, other := connect("z"), connect("a")
	persistently := func(gateway bigtablepb.BigtableClient, row string, size int) {
		request := setCell([]byte(row), noise(1, size))
		for _, err := gateway.MutateRow(ctx, request); err != nil && ctx.Err() == nil; _, err = gateway.MutateRow(ctx, request) {
			time.Sleep(50 * time.Millisecond) // As the RetryInfo says.
		}
	}

	must(t, syscall.Kill(frozen.PID, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(frozen.PID, syscall.SIGKILL) }()
	var ingesting sync.WaitGroup
	defer ingesting.Wait()
	for range 400 { // 40 MB in flight.
		ingesting.Go(func() { persistently(ingest, "z", 100_000) })
	}
	time.Sleep(500 * time.Millisecond)

	began := time.Now()
	persistently(other, "a", 100_000)
	if took := time.Since(began); took > 2*time.Second {
		t.Errorf("a write of 100 KB to a tablet of the gateway's own, healthy server took %v", took.Round(time.Millisecond))
	}
}
