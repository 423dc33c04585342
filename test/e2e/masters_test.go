package e2e

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

func TestTrafficOutlivesTheLeader(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"dead": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, local.Options{Masters: 3, ServerArgs: []string{"--log-bytes=4MiB"}})
			r.store(1)
			leader, stop := r.status().Leader, r.load()
			r.signal(signal, leader)
			r.await("another master leads", func() error {
				ctx, cancel := context.WithTimeout(r.ctx, 3*time.Second)
				defer cancel()
				_, err := r.client.Status(ctx)
				return err
			})
			equal(t, "writes that failed", stop(), 0)
			r.must(r.readAll(r.ctx))
			r.kill("server-1")
			r.verify()
		})
	}
}

func TestServersSuspendWithoutAQuorum(t *testing.T) {
	r := newRig(t, local.Options{Masters: 3})
	r.write(1000)
	r.kill("master-1", "master-2")
	r.await("writes are refused", func() error {
		ctx, cancel := context.WithTimeout(r.ctx, time.Second)
		defer cancel()
		if err := r.tryWrite(ctx, 10); !errors.Is(err, api.ErrRefused) {
			return errors.Join(errors.New("not refused"), err)
		}
		return nil
	})
	r.restart("master-1")
	r.write(1000)
	r.verify()
	r.awaitSound()
}

func TestAllLeasesExpireAtOnce(t *testing.T) {
	r := newRig(t, local.Options{})
	r.store(1)
	stop, nodes := r.load(), r.names(local.Server, local.Store)
	time.Sleep(200 * time.Millisecond)
	r.signal(syscall.SIGSTOP, nodes...)
	r.awaitNote("no table server is running")
	time.Sleep(2 * time.Second) // The stores' leases are as long as the servers'.
	r.signal(syscall.SIGCONT, nodes...)
	stop()
	r.write(1000)
	r.verify()
	r.awaitSound()
}

func TestMasterOfThreeReturnsFromDamage(t *testing.T) {
	r := newRig(t, local.Options{Masters: 3})
	masters := r.names(local.Master)
	for i, c := range []struct {
		harm     func([]byte) []byte
		together bool // The others are down too, so it is tempted to use what it has.
	}{{flipBits, false}, {cutShort, false}, {flipBits, true}, {cutShort, true}} {
		victim := masters[i%3]
		down := []string{victim}
		if c.together {
			down = append(down, slices.DeleteFunc(slices.Clone(masters), func(name string) bool { return name == victim })...)
		}
		r.write(100)
		r.kill(down...)
		r.harm(victim, "", c.harm)
		r.restart(down...)
	}
	r.kill("master-2", "server-1")
	r.verify()
	r.awaitSound()
}

func TestLoneMasterRefusesADamagedFolder(t *testing.T) {
	r := newRig(t, local.Options{})
	r.write(100)
	r.kill("master-1")
	for _, suffix := range []string{"", "db", ".wal"} {
		for _, harm := range []func([]byte) []byte{flipBits, cutShort} {
			restore := r.copyFolder("master-1")
			r.harm("master-1", suffix, harm)
			start(t, t.TempDir(), nil, r.node("master-1").Argv...).fails("is damaged", "refuses to serve")
			restore()
		}
	}
	r.restart("master-1")
	r.verify()
}

// etcdQuotaFamilies is the largest definition that a table may have: 260 KB in etcd.
func etcdQuotaFamilies() (changes []schema.Change) {
	var rule schema.Rule
	for range 63 {
		rule.Union = append(rule.Union, schema.Rule{MaxAge: math.MaxInt64})
	}
	for i := range schema.MaxFamilies {
		changes = append(changes, schema.Change{Op: schema.Create, Family: fmt.Sprintf("%064d", i), Rule: rule, Type: make([]byte, 500)})
	}
	return changes
}

// The admin of one table alters it again and again, by more than etcd's quota. Afterwards the cluster must still work for
// everybody else.
func TestBugEtcdQuotaFilledByOneTablesAdmin(t *testing.T) {
	testkit.Slow(t)
	ctx, cancel := context.WithTimeout(t.Context(), 13*time.Minute)
	defer cancel()
	r := &rig{TB: t, ctx: ctx}
	var err error
	r.Cluster, err = local.Start(ctx, local.Options{Binary: testkit.ProgramWithSmallQuota(t), Dir: t.TempDir(), Secure: true, Servers: 1})
	r.must(err)
	t.Cleanup(r.finish)
	r.client, err = r.Connect(ctx)
	r.must(err)
	t.Cleanup(r.client.Close)
	r.createTable()
	r.write(100)

	pool, master := r.poolOf(r.token("team", api.Grants{Admin: []string{"theirs"}})), r.node("master-1")
	_, err = wire.CreateTable.Call(ctx, pool, master.Addr, &wire.CreateTableRequest{Name: "theirs", Families: etcdQuotaFamilies()})
	r.must(err)
	for n, began := 1, time.Now(); n <= 9000/testkit.QuotaDivisor && time.Since(began) < 9*time.Minute; n++ {
		_, err := wire.AlterTable.Call(ctx, pool, master.Addr, &wire.AlterTableRequest{Name: "theirs"}) // It changes nothing.
		if full := err != nil && strings.Contains(err.Error(), "space exceeded"); full || n%100 == 0 {
			t.Logf("alteration %d, after %v: %v", n, time.Since(began).Round(time.Second), err)
			if full {
				break
			}
		}
	}

	try := func(what string, call func(context.Context) error) {
		short, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		if err := call(short); err != nil {
			t.Errorf("%s: %.400v", what, err)
		}
	}
	try("revoking the token", func(ctx context.Context) error { return r.client.RevokeToken(ctx, "team") })
	try("making another table", func(ctx context.Context) error { return r.client.CreateTable(ctx, api.Schema{Name: "other"}) })
	try("dropping its table", func(ctx context.Context) error { return r.client.DropTable(ctx, "theirs") })
}

// This is the quick half of the test above. It raises etcd's alarm by hand, as a full quota does, and restarts the master.
// The master, or else an operator with etcdctl or 'tern recover-master', must be able to lift it.
func TestBugEtcdQuotaAlarmKeepsMasterFromStarting(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, local.Options{Servers: 1})
	r.write(100)
	master := r.node("master-1")
	etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{sockets(master)["--etcd-listen"]}, Logger: zap.NewNop()})
	r.must(err)
	defer func() { _ = etcd.Close() }()
	members, err := etcd.MemberList(r.ctx)
	r.must(err)
	_, err = etcdserverpb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(r.ctx, &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: members.Members[0].ID,
	})
	r.must(err)

	within := func(d time.Duration, call func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(r.ctx, d)
		defer cancel()
		return call(ctx)
	}
	restarted := within(20*time.Second, func(ctx context.Context) error { return r.Restart(ctx, master.Name) })
	if restarted == nil {
		r.verify()
		return
	}
	disarmed := within(10*time.Second, func(ctx context.Context) error {
		_, err := etcd.AlarmDisarm(ctx, &clientv3.AlarmMember{})
		return err
	})
	if disarmed == nil {
		r.verify()
		return
	}
	r.must(r.Kill(master.Name))
	var said []byte
	recovered := within(20*time.Second, func(ctx context.Context) (err error) {
		said, err = exec.CommandContext(ctx, binary(t), "recover-master", master.Dir).CombinedOutput()
		return err
	})
	if recovered != nil {
		t.Fatalf("the master does not start (%v), its etcd takes no 'alarm disarm' (%v), and recover-master fails (%v): %.300s", restarted, disarmed, recovered, said)
	}
	r.must(within(20*time.Second, func(ctx context.Context) error { return r.Restart(ctx, master.Name) }))
	r.verify()
}
