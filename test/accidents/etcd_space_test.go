package accidents

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

func drownSetting(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

// drownCutCatalog cuts the catalog at the rows of some tablets, as it would cut itself once they had 8 MiB between them.
func drownCutCatalog(c *cluster, pool *rpc.Pool, table string, starts [][]byte) {
	master := c.addr("master1", "--listen")
	described, err := wire.Describe.Call(c.ctx, pool, master, &wire.TableName{Name: table})
	c.must("describing the table", err)
	for some := range slices.Chunk(starts, kv.MaxOps-1) {
		var cuts [][]byte
		for _, start := range some {
			cuts = append(cuts, wire.CatalogKey(described.ID, start))
		}
		c.must("cutting the catalog", c.within(timeout, func() error {
			roots := drownRoots(c, pool)
			at := roots[slices.IndexFunc(roots, func(l wire.Location) bool { return l.Range.Contains(cuts[0]) })]
			if slices.Equal(at.Range.Start, cuts[0]) {
				return nil
			}
			order := control.Order{Verb: control.Split, Keys: cuts, Tablets: []wire.Location{at}}
			reply, err := control.Do.Call(c.ctx, pool, at.Owner.Addr, &control.For[control.Order]{Incarnation: at.Owner.Incarnation, Request: order})
			if err == nil && len(reply.Done) == 0 {
				err = fmt.Errorf("it was not done: %w", reply.Error)
			}
			return err
		}))
	}
}

func drownRoots(c *cluster, pool *rpc.Pool) []wire.Location {
	directory, err := wire.GetDirectory.Call(c.ctx, pool, c.addr("master1", "--listen"), &rpc.None{})
	c.must("reading the directory", err)
	return directory.Catalog
}

// The catalog splits at 8 MiB, and a row with a year of windows has 5.9 KB. So 1.2 million tablets make a catalog of 850 to 1,700
// tablets, each with a row in etcd, and every backup used to add as many. Here each of those holds one row, and the table holds next to nothing.
// TestBugAChangeToOneRootReadsThemAll and its neighbours count the work.
func TestBugBackupsDrownEtcd(t *testing.T) {
	testkit.Slow(t)
	parts, backups := drownSetting("TERN_PARTS", 850), drownSetting("TERN_BACKUPS", 30)
	c := newCluster(t, setup{servers: drownSetting("TERN_SERVERS", 6)})
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(drownSetting("TERN_MINUTES", 9))*time.Minute)
	defer cancel()
	c.ctx = ctx
	pool := rpc.NewPool(rpc.TCP{})
	defer pool.Close()
	client, err := tern.Connect(c.ctx, c.addr("master1", "--listen"))
	c.must("connecting", err)
	defer client.Close()
	var cuts [][]byte
	for i := 1; i < parts; i++ {
		cuts = append(cuts, fmt.Appendf(nil, "device-%08d", i))
	}
	c.must("creating the table", client.CreateTable(c.ctx, tern.Schema{Name: "readings", Families: []tern.Family{{Name: "r"}}}, cuts...))
	table := client.Table("readings")
	for _, key := range cuts {
		c.must("a write", table.Put(c.ctx, key, "r", nil, []byte("kept")))
	}
	drownCutCatalog(c, pool, "readings", cuts)
	for day := 1; day <= backups; day++ {
		began := time.Now()
		_, err := c.run(5*time.Minute, nil, "backup", "create", "readings", fmt.Sprint("day", day), "--timeout", "5m")
		c.must("a backup", err)
		t.Logf("backup %d took %.0f s, and the catalog has %d tablets", day, time.Since(began).Seconds(), len(drownRoots(c, pool)))
	}

	c.powerCut()
	c.start(c.members...)
	began := time.Now()
	err = c.within(time.Duration(drownSetting("TERN_WAIT", 150))*time.Second, func() error {
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		rows, err := table.GetMany(ctx, cuts)
		if err == nil && len(rows) != len(cuts) {
			t.Fatalf("%d rows of %d were found", len(rows), len(cuts))
		}
		return err
	})
	took := time.Since(began).Round(time.Second)
	if err != nil {
		t.Errorf("%v after a power cut, with %d backups, the table is not served: %.200v", took, backups, err)
	} else if took > timeout {
		t.Errorf("with %d backups, the table was served again only %v after a power cut", backups, took)
	} else {
		t.Logf("the table was served again %v after a power cut", took)
	}
}

// etcd has reached its quota once, and so has raised its NOSPACE alarm, which outlasts restarts. The test raises it directly, to spare
// 2 GiB of disk. The master is then restarted. A person with etcdctl must be able to bring the cluster back, if it does not come back by itself.
func TestBugMasterRestartedUnderEtcdsAlarmIsDeadForGood(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	withEtcd(c, func(ctx context.Context, etcd *clientv3.Client) error {
		members, err := etcd.MemberList(ctx)
		if err == nil {
			_, err = etcdserverpb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(ctx, &etcdserverpb.AlarmRequest{
				Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: members.Header.MemberId, Alarm: etcdserverpb.AlarmType_NOSPACE,
			})
		}
		return err
	})
	c.restart("master1")

	disarmed := c.within(20*time.Second, func() error { // As 'etcdctl alarm disarm' does.
		etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{c.addr("master1", "--etcd-listen")}, Logger: zap.NewNop()})
		c.must("dialling etcd", err)
		defer func() { _ = etcd.Close() }()
		ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
		defer cancel()
		_, err = etcd.AlarmDisarm(ctx, &clientv3.AlarmMember{})
		return err
	})
	if disarmed != nil {
		t.Errorf("the alarm cannot be disarmed: %v", disarmed)
		_, err := c.run(probeLimit, nil, "status", "--timeout", "2s")
		t.Logf("tern status says: %v", err)
		c.crash("master1")
		c.must("the last resort, tern recover-master,", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	}
	c.mustServe()
}

// A client that may alter one table, whose rules are as large as they may be, changes it again and again. That must not stop the
// other tables.
func TestBugOneTablesAdminFillsEtcd(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, setup{binary: testkit.ProgramWithSmallQuota(t)})
	c.fill("t")
	var rule tern.Rule
	for i := range 63 {
		rule.Union = append(rule.Union, tern.Rule{MaxAge: time.Duration(50000+i) * 24 * time.Hour})
	}
	definition := tern.Schema{Name: "wide"}
	for i := range 100 {
		definition.Families = append(definition.Families, tern.Family{Name: fmt.Sprint("f", i), Rule: rule})
	}
	client := connectClient(c)
	var made atomic.Int64
	var changing sync.WaitGroup
	began := time.Now()
	for range 3 {
		own := definition
		own.Name = fmt.Sprint("wide", c.serial)
		c.serial++
		c.must("creating a table", client.CreateTable(c.ctx, own))
		changing.Go(func() {
			for on := true; time.Since(began) < 200*time.Second && made.Load() < 15000/testkit.QuotaDivisor; on = !on {
				ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
				err := client.AlterTable(ctx, own.Name, tern.SetProtected(on))
				if cancel(); err != nil && strings.Contains(err.Error(), "space exceeded") {
					return
				}
				made.Add(1)
			}
		})
	}
	changing.Wait()
	database, _ := os.Stat(filepath.Join(c.dir("master1"), "etcd", "member", "snap", "db"))
	t.Logf("after %d changes in %v, etcd's database has %d MiB", made.Load(), time.Since(began).Round(time.Second), database.Size()>>20)
	c.must("flushing another table", c.tern("flush", "t", "--timeout", "5s"))
	c.must("creating another table", c.tern("table", "create", "u", "f", "--timeout", "5s"))
}
