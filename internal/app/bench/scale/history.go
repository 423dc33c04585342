package scale

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/secure"
)

const (
	// retention is the age limit of a table with --history, which then has a file for each window in each tablet.
	retention = 318 * 24 * time.Hour
	window    = retention / 60
	// rowsPerCommit is about 3 MB.
	rowsPerCommit, commitsAtOnce = 500, 8
)

func (o *options) windows() int { return int((o.history + window - 1) / window) }

// createWithHistory makes the table, gives each tablet's row the slices of the past, and restarts the cluster with their files.
// The readings are stamped from the start of the present window on, so no read or compaction has to do with those.
func (r *run) createWithHistory(ctx context.Context) error {
	schema := tern.Schema{Name: r.name, Families: []tern.Family{{Name: fleet.Family, Rule: tern.Rule{MaxAge: retention}}}}
	if err := r.rig.Client.CreateTable(ctx, schema, r.Shape.Cuts(r.tablets)...); err != nil {
		return err
	}
	began := time.Now().UnixMicro() / window.Microseconds() * window.Microseconds()
	r.Shape = &fleet.Stamped{Shape: r.Shape, Start: began, Pace: float64(time.Millisecond / time.Microsecond)}
	r.Options = []tern.ReadOption{tern.Where(tern.Between(tern.Timestamp(began), tern.Forever))}
	volumes, files, err := r.recordPast(ctx, began)
	if err != nil {
		return err
	}
	r.rig.KillAll()
	for _, n := range r.rig.Manifest.WithRole(local.Store) {
		files.Here = nil
		for _, v := range volumes {
			if slices.Contains(v.Stores[:], n.Name) {
				files.Here = append(files.Here, v.ID)
			}
		}
		text, err := json.Marshal(files)
		if err := errors.Join(err, os.WriteFile(filepath.Join(n.Dir, "data", pastName), text, 0o600)); err != nil {
			return err
		}
	}
	r.rig.Say("starting again, with %d files in %d volumes", files.Files, len(volumes))
	if err := r.rig.StartNodes(ctx); err != nil {
		return err
	}
	return r.awaitServing(ctx, func(*tern.Status) {})
}

// recordPast changes the rows behind their owners' backs, so those must be killed.
func (r *run) recordPast(ctx context.Context, began int64) (volumes []registry.Volume, files past, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	argv, asNode := r.rig.Manifest.WithRole(local.Store)[0].Argv, r.rig.Own.AsNode()
	records, err := etcd.Dial(strings.Split(argv[slices.Index(argv, "--etcd")+1], ","), asNode.TLS)
	if err != nil {
		return nil, files, err
	}
	defer records.Close()
	reg, pool := registry.New(records), rpc.NewPool(secure.Credentials(asNode).Over(rpc.TCP{}))
	defer pool.Close()
	rows, err := catalog.NewClient(ctx, reg, pool)
	if err != nil {
		return nil, files, err
	}
	table, err := reg.Table(ctx, r.name)
	if err != nil {
		return nil, files, err
	}
	if volumes, err = reg.Volumes(ctx); err != nil {
		return nil, files, err
	}
	for _, v := range volumes {
		files.Volumes = append(files.Volumes, v.ID)
	}
	for lacking := true; lacking; { // A row that has changed meanwhile needs another try.
		all, err := rows.Rows(ctx, table.ID, keys.Range{}, catalog.Skip{})
		if err != nil {
			return nil, files, err
		}
		if len(all) != r.tablets {
			return nil, files, fmt.Errorf("the table has %d tablets, and not %d", len(all), r.tablets)
		}
		files.Files = len(all) * r.windows()
		var bare []int
		for i := range all {
			if len(all[i].Contents.Slices) == 0 {
				bare = append(bare, i)
			}
		}
		lacking = len(bare) > 0
		err = parallel.Try(ctx, commitsAtOnce, slices.Collect(slices.Chunk(bare, rowsPerCommit)), func(ctx context.Context, some []int) error {
			var changes []catalog.Change
			for _, i := range some {
				next := all[i]
				next.Contents.Slices = r.pastSlices(&files, i, began)
				changes = append(changes, catalog.Replace(all[i:i+1], []*catalog.Row{&next}))
			}
			_, err := rows.Commit(ctx, changes)
			return err
		})
		if err != nil {
			return nil, files, err
		}
	}
	volumes, err = reg.Volumes(ctx) // Some may have moved meanwhile.
	return volumes, files, err
}

// pastSlices returns the closed windows of the tablet with a number, oldest first. What is uneven in real ones is random, so that rows are as long.
func (r *run) pastSlices(files *past, number int, began int64) (closed []tablet.Slice) {
	const cells, slack = 900_000, 1_000_000
	random, width := rand.New(rand.NewPCG(r.Seed, uint64(number))), window.Microseconds()
	word := func(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }
	first, last := word(int64(number*r.devices/r.tablets)), word(int64((number+1)*r.devices/r.tablets-1))
	for ago := int64(r.windows()); ago > 0; ago-- {
		from, to := began-ago*width+random.Int64N(slack), began-(ago-1)*width-1-random.Int64N(slack)
		least, most, count := word(fleet.Epoch+(from-began)/1000), word(fleet.Epoch+(to-began)/1000-1), cells+random.Int64N(cells/10)
		closed = append(closed, tablet.Slice{
			Section: sstable.Section{File: files.file(number*r.windows() + len(closed)), Length: pastFileBytes},
			Range:   keys.Range{Start: slices.Concat(first, least), End: keys.After(slices.Concat(last, most))},
			Bytes:   pastFileBytes, Cells: count, Rows: count, Families: []string{fleet.Family}, Rewrites: 3,
			MinTimestamp: from, MedianTimestamp: (from + to) / 2, MaxTimestamp: to, Written: to, Judged: to,
			Retention: retention.Microseconds(), Suffix: &sstable.TimeSuffix{Anchor: uint16(len(first)), Least: least, Most: most},
		})
	}
	return closed
}

// awaitCollection notes how long the leader's last rounds of collection and healing took, once it has made one of each.
func (r *run) awaitCollection(ctx context.Context) error {
	for ; ; _ = backoff.Sleep(ctx, time.Second) {
		status, err := r.rig.Client.Status(ctx)
		if err != nil {
			return err
		}
		if r.result.Collection = status.Collection; status.Collection.Tablets >= r.tablets {
			r.result.Files, r.result.CollectionS, r.result.HealingS = status.Collection.Files, report.Seconds(status.Collection.Took), report.Seconds(status.HealingTook)
			r.rig.Say("the last round of collection: %+v", status.Collection)
			if want := r.tablets * (r.windows() - 1); r.result.Files < want { // The oldest window may have expired.
				return fmt.Errorf("the storage nodes have %d files, and should have at least %d", r.result.Files, want)
			}
			return nil
		}
	}
}
