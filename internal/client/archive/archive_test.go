package archive_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

const golden = "testdata/copy"

var errBroken = errors.New("the place is broken")

// place is in memory.
type place struct {
	mu         sync.Mutex
	files      map[string][]byte
	before     func(name string) error // If not nil, it comes before each call, and may fail it.
	gets, puts []string
}

func newPlace() *place { return &place{files: map[string][]byte{}} }

func (p *place) clone() *place { return &place{files: maps.Clone(p.files)} }

func (p *place) call(name string, log *[]string, do func() error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.before != nil {
		if err := p.before(name); err != nil {
			return err
		}
	}
	*log = append(*log, name)
	return do()
}

func (p *place) Get(_ context.Context, name string, limit int) (data []byte, err error) {
	err = p.call(name, &p.gets, func() error {
		if data = p.files[name]; data == nil {
			return fs.ErrNotExist
		}
		return nil
	})
	return data[:min(len(data), limit)], err
}

func (p *place) Put(_ context.Context, name string, data []byte) error {
	return p.call(name, &p.puts, func() error { p.files[name] = bytes.Clone(data); return nil })
}

func (p *place) PutNew(ctx context.Context, name string, data []byte) error {
	if _, err := p.Get(ctx, name, 1); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return p.Put(ctx, name, data)
}

func isPiece(name string) bool { return len(filepath.Base(name)) == 2*sha256.Size }

type rig struct {
	*testing.T
	*tern.Client
	cluster *clustertest.Cluster
	ctx     context.Context
}

func newRig(t *testing.T) rig {
	r := rig{T: t, cluster: clustertest.Start(t, clustertest.Options{Servers: 2, CollectEvery: 50 * time.Millisecond}), ctx: t.Context()}
	var err error
	r.Client, err = tern.Connect(r.ctx, r.cluster.Seeds()...)
	r.must(err)
	t.Cleanup(r.Close)
	return r
}

func (r rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r rig) backUp(table, backup string) {
	_, err := r.CreateBackup(r.ctx, backup, table, time.Time{})
	r.must(err)
}

func (r rig) dump(table string) string {
	var text strings.Builder
	for row, err := range r.Table(table).Scan(r.ctx, tern.All()) {
		r.must(err)
		for _, c := range row.Cells {
			if len(c.Value) > 16 {
				c.Value = new(sha256.Sum256(c.Value))[:]
			}
			fmt.Fprintf(&text, "%q %s:%q %d %q\n", row.Key, c.Family, c.Qualifier, c.Timestamp, c.Value)
		}
	}
	return text.String()
}

func (r rig) same(table, want string) {
	r.Helper()
	if got := r.dump(table); got != want {
		r.Fatalf("table %s has %d bytes of text, not %d:\n%.1000s\nand not\n%.1000s", table, len(got), len(want), got, want)
	}
}

// hasOnly checks the names of the tables, and that there is no backup.
func (r rig) hasOnly(want ...string) {
	r.Helper()
	tables, err := r.ListTables(r.ctx)
	r.must(err)
	backups, err := r.ListBackups(r.ctx)
	r.must(err)
	if len(backups) > 0 || !slices.EqualFunc(tables, want, func(s tern.Schema, name string) bool { return s.Name == name }) {
		r.Fatalf("there are the tables %v and the backups %v", tables, backups)
	}
}

var families = []tern.Family{
	{Name: "aged", Rule: tern.Rule{MaxAge: time.Hour}}, {Name: "few", Rule: tern.Rule{MaxVersions: 2}}, {Name: "plain"}, {Name: "sum", Aggregate: tern.Sum},
}

// fill makes table t, with layers that hide parts of each other, and returns what it shows.
func (r rig) fill(seed uint64, writes int) string {
	r.Log("seed", seed)
	luck, now := rand.New(rand.NewPCG(seed, 0)), tern.At(time.Now())
	r.must(r.CreateTable(r.ctx, tern.Schema{Name: "t", Families: append(families, tern.Family{Name: "gone"})}, []byte("2"), []byte("5"), []byte("z")))
	for range 3 {
		var batch tern.Batch
		for range writes {
			q, ts := []byte{byte(luck.IntN(2))}, tern.Timestamp(luck.IntN(4))
			choices := []tern.Mutation{
				tern.Put("few", q, ts, fmt.Append(nil, luck.Int32())), tern.Put("plain", q, ts, nil), tern.Put("gone", q, ts, q),
				tern.Put("aged", q, ts, q), tern.Put("aged", q, now, q), tern.Add("sum", q, ts, luck.Int64N(100)), tern.DeleteColumn("few", q),
			}
			batch.Add(fmt.Append(nil, luck.IntN(writes)), choices[luck.IntN(len(choices))], choices[luck.IntN(len(choices))])
		}
		batch.Add(fmt.Append(nil, luck.IntN(writes)), tern.DeleteRow())
		r.must(r.Table("t").Write(r.ctx, &batch))
		r.must(r.Flush(r.ctx, "t"))
	}
	r.must(r.Split(r.ctx, "t", []byte("7")))
	r.must(r.AlterTable(r.ctx, "t", tern.DropFamily("gone")))
	expired := regexp.MustCompile(`aged:"\S+" \d `)
	for began := time.Now(); expired.MatchString(r.dump("t")) && time.Since(began) < time.Minute; {
		time.Sleep(50 * time.Millisecond) // Until the servers have heard what time it is.
	}
	return r.dump("t")
}

// grow adds a row that takes several pieces, except under the race detector, where that takes minutes.
func (r rig) grow() string {
	value := make([]byte, 5<<20)
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		value = value[:100<<10]
	}
	for i := range 8 {
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
		r.must(r.Table("t").Apply(r.ctx, []byte("3 wide"), tern.Put("plain", []byte{byte(i)}, 1, value)))
	}
	return r.dump("t")
}

func TestACopyHoldsWhatTheBackupDoes(t *testing.T) {
	t.Parallel()
	old, fresh, p := newRig(t), newRig(t), newPlace()
	old.fill(testkit.Seed(t), 2000)
	want := old.grow()
	old.backUp("t", "b")
	old.must(old.DropTable(old.ctx, "t"))
	p.before = func(name string) error { // In the middle of a part.
		if strings.Contains(name, "/1/") && isPiece(name) {
			old.cluster.KillServer(0)
		}
		return nil
	}
	out := &tern.Copy{Place: p}
	old.must(old.CopyOut(old.ctx, "b", out))
	if got := int(out.Cells.Load()); got != strings.Count(want, "\n") || out.TabletsDone.Load() != 5 {
		t.Errorf("it counted %d cells in %d tablets", got, out.TabletsDone.Load())
	}

	p.before = func(name string) error {
		if strings.Contains(name, "/1/") && isPiece(name) {
			fresh.cluster.KillServer(0)
		}
		return nil
	}
	fresh.must(fresh.CopyIn(fresh.ctx, "bare", &tern.Copy{Place: p}, tern.RestoreOptions{}))
	fresh.must(fresh.CopyIn(fresh.ctx, "ruled", &tern.Copy{Place: p}, tern.RestoreOptions{KeepRules: true}))
	fresh.hasOnly("bare", "ruled")
	for table, rule := range map[string]tern.Rule{"bare": {}, "ruled": {MaxVersions: 2}} {
		fresh.same(table, want)
		s, err := fresh.DescribeTable(fresh.ctx, table)
		if fresh.must(err); len(s.Families) != 4 || !reflect.DeepEqual(s.Families[1].Rule, rule) || s.Families[3].Aggregate != tern.Sum {
			t.Errorf("table %s has the families %v", table, s.Families)
		}
	}
	if err := fresh.CopyIn(fresh.ctx, "bare", &tern.Copy{Place: p}, tern.RestoreOptions{}); !errors.Is(err, tern.ErrExists) {
		t.Errorf("restoring over a table: %v", err)
	}
}

// A busy server cuts off a caller that stops reading, as one does while it stores a piece.
func TestAnAnswerIsNoMoreThanAPiece(t *testing.T) {
	t.Parallel()
	const rows = wire.BackupReadBytes>>20 + 3
	r := newRig(t)
	r.must(r.CreateTable(r.ctx, tern.Schema{Name: "t", Families: families}))
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for i := range rows {
		r.must(r.Table("t").Put(r.ctx, []byte{byte(i)}, "plain", nil, value))
	}
	r.backUp("t", "b")
	pool := rpc.NewPool(rpc.TCP{})
	defer pool.Close()
	c := client.New(pool, r.cluster.Seeds())
	table, _, err := c.BackupTable(r.ctx, "b")
	r.must(err)
	var next []byte
	r.must(c.ReadBackup(r.ctx, &wire.ReadBackupRequest{Name: "b", ID: table.ID}, func() func(*wire.BackupChunk) error {
		return func(chunk *wire.BackupChunk) error { next = chunk.Next; return nil }
	}))
	job := &tern.Copy{Place: newPlace()}
	if r.must(r.CopyOut(r.ctx, "b", job)); !bytes.Equal(next, []byte{wire.BackupReadBytes >> 20}) || job.Cells.Load() != rows {
		t.Errorf("the first answer ended before row %v, and the copy has %d cells", next, job.Cells.Load())
	}
}

func TestBothWaysGoOnWhereTheyLeftOff(t *testing.T) {
	t.Parallel()
	r, p := newRig(t), newPlace()
	want := r.fill(testkit.Seed(t), 500)
	r.backUp("t", "b")

	// Each run gets through one tablet.
	runs := 0
	for err := errBroken; err != nil; runs++ {
		indexes := len(slices.DeleteFunc(slices.Clone(p.puts), isPiece))
		p.before = func(string) error {
			if len(slices.DeleteFunc(slices.Clone(p.puts), isPiece)) > indexes {
				return errBroken
			}
			return nil
		}
		if err = r.CopyOut(r.ctx, "b", &tern.Copy{Place: p, Workers: 1}); err != nil {
			refusal := r.CopyIn(r.ctx, "u", &tern.Copy{Place: p.clone()}, tern.RestoreOptions{})
			if !errors.Is(err, errBroken) || !strings.Contains(fmt.Sprint(refusal), "no complete copy") {
				t.Fatalf("out: %v\nin: %v", err, refusal)
			}
		}
	}
	if runs != 6 || len(p.puts) != len(p.files) {
		t.Errorf("%d runs wrote %d files %d times", runs, len(p.files), len(p.puts))
	}
	r.must(r.DeleteBackup(r.ctx, "b"))

	p.gets = nil
	for err := errBroken; err != nil; {
		pieces := 0
		p.before = func(name string) error {
			if isPiece(name) {
				if pieces++; pieces > 1 {
					return errBroken
				}
			}
			return nil
		}
		if err = r.CopyIn(r.ctx, "u", &tern.Copy{Place: p, Workers: 1}, tern.RestoreOptions{}); err != nil {
			if _, absent := r.DescribeTable(r.ctx, "u"); !errors.Is(err, errBroken) || !errors.Is(absent, tern.ErrNotFound) {
				t.Fatalf("in: %v\nthe table: %v", err, absent)
			}
		}
	}
	if pieces := slices.DeleteFunc(p.gets, func(name string) bool { return !isPiece(name) }); len(pieces) != 4 {
		t.Errorf("it read %v", pieces)
	}
	r.same("u", want)

	// Each run is broken off a little later than the last, so all steps get their turn.
	p.before = nil
	for limit, err := time.Millisecond, errBroken; err != nil && !errors.Is(err, tern.ErrExists); limit += limit / 8 {
		ctx, cancel := context.WithTimeout(r.ctx, limit)
		err = r.CopyIn(ctx, "v", &tern.Copy{Place: p}, tern.RestoreOptions{KeepRules: true})
		if cancel(); limit > time.Minute {
			t.Fatal(err)
		}
	}
	r.same("v", want)
	r.hasOnly("t", "u", "v")
}

func TestEveryDamageIsRefusedAndCanBeMended(t *testing.T) {
	t.Parallel()
	r, sound := newRig(t), newPlace()
	want := r.fill(testkit.Seed(t), 100)
	r.backUp("t", "b")
	r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: sound}))
	for name, data := range sound.files {
		flipped := bytes.Clone(data)
		flipped[len(data)-3] ^= 1
		other := sound.files[filepath.Dir(filepath.Dir(name))+"/4/index"]
		for i, harmed := range [][]byte{flipped, data[:len(data)-1], {}, nil, other} {
			p := sound.clone()
			if p.files[name] = harmed; bytes.Equal(harmed, data) {
				continue
			}
			if err := (&tern.Copy{Place: p}).Verify(r.ctx); !strings.Contains(fmt.Sprint(err), name) {
				t.Fatalf("harm %d to %s: %v", i, name, err)
			}
			if name != "manifest" {
				r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: p}))
				r.must((&tern.Copy{Place: p}).Verify(r.ctx))
			}
		}
	}

	p := sound.clone()
	name := sound.puts[slices.IndexFunc(sound.puts, isPiece)]
	p.files[name] = p.files[name][1:]
	err := r.CopyIn(r.ctx, "u", &tern.Copy{Place: p}, tern.RestoreOptions{})
	if _, absent := r.DescribeTable(r.ctx, "u"); !strings.Contains(fmt.Sprint(err), "damaged") || !errors.Is(absent, tern.ErrNotFound) {
		t.Errorf("in: %v\nthe table: %v", err, absent)
	}
	r.must(r.CopyIn(r.ctx, "u", &tern.Copy{Place: sound}, tern.RestoreOptions{}))
	r.same("u", want)

	p.files["manifest"] = bytes.Replace(p.files["manifest"], []byte("backup 3"), []byte("backup 4"), 1)
	if err := r.CopyIn(r.ctx, "v", &tern.Copy{Place: p}, tern.RestoreOptions{}); !strings.Contains(fmt.Sprint(err), "format 4") {
		t.Errorf("another format: %v", err)
	}
	r.backUp("t", "c")
	if err := r.CopyOut(r.ctx, "c", &tern.Copy{Place: sound}); !errors.Is(err, tern.ErrExists) {
		t.Errorf("copying over another backup: %v", err)
	}
}

func loadGolden(t testing.TB) *place {
	p := newPlace()
	err := fs.WalkDir(os.DirFS(golden), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			p.files[name], err = os.ReadFile(filepath.Join(golden, name))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// The golden copy has cells that have since grown too old for their family's rule, and must show.
func TestTheGoldenCopyIsRestored(t *testing.T) {
	r := newRig(t)
	if *testkit.Rewrite {
		p := newPlace()
		r.must(errors.Join(os.RemoveAll(golden), os.MkdirAll(golden, 0o755), os.WriteFile(golden+".txt", []byte(r.fill(1, 10)), 0o644)))
		r.backUp("t", "b")
		r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: p}))
		for name, data := range p.files {
			path := filepath.Join(golden, name)
			r.must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)))
		}
	}
	want, err := os.ReadFile(golden + ".txt")
	r.must(err)
	r.must(r.CopyIn(r.ctx, "u", &tern.Copy{Place: loadGolden(t)}, tern.RestoreOptions{}))
	r.same("u", string(want))
}

// FuzzCopy puts right checksums on whatever it is given.
func FuzzCopy(f *testing.F) {
	sound := loadGolden(f)
	var indexName string
	for name, data := range sound.files {
		if _, text, _ := bytes.Cut(data, []byte("\n")); !isPiece(name) {
			f.Add(text)
		} else if f.Add(data); strings.Contains(name, "/0/") {
			indexName = filepath.Dir(name) + "/index"
		}
	}
	seal := func(text []byte) []byte { return fmt.Appendf(nil, "tern-backup 1 %x\n%s", sha256.Sum256(text), text) }
	f.Fuzz(func(t *testing.T, data []byte) {
		listing := fmt.Appendf(nil, `{"Name":%q,"Range":{"End":"Mg=="},"Pieces":[{"SHA256":"%x","Bytes":%d}]}`, indexName, sha256.Sum256(data), len(data))
		for _, changed := range []map[string][]byte{
			{"manifest": seal(data)}, {indexName: seal(data)},
			{indexName: seal(listing), fmt.Sprintf("%s/%x", filepath.Dir(indexName), sha256.Sum256(data)): data},
		} {
			p := sound.clone()
			maps.Copy(p.files, changed)
			_ = (&tern.Copy{Place: p}).Verify(t.Context())
			if slices.ContainsFunc(p.gets, func(name string) bool { return !filepath.IsLocal(name) }) {
				t.Fatalf("it asked for %q", p.gets)
			}
		}
	})
}

// A run stands still after its first tablet. Somebody gives the job up, and begins it again.
func TestACopyWhoseDraftIsMadeAgainLeavesNoPartialTable(t *testing.T) {
	t.Parallel()
	r, p := newRig(t), newPlace()
	r.must(r.CreateTable(r.ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f"}}}, []byte("m")))
	r.must(r.Table("t").Put(r.ctx, []byte("a"), "f", nil, []byte("kept")))
	r.backUp("t", "b")
	r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: p}))
	p.before = func(name string) error {
		if !strings.HasSuffix(name, "/1/index") {
			return nil
		}
		tables, err := r.ListTables(r.ctx)
		for _, table := range tables {
			if table.Name != "t" {
				err = errors.Join(err, r.DropTable(r.ctx, table.Name), r.CreateTable(r.ctx, table))
			}
		}
		return err
	}
	if err := r.CopyIn(r.ctx, "u", &tern.Copy{Place: p, Workers: 1}, tern.RestoreOptions{}); err != nil {
		p.before = nil
		r.must(r.CopyIn(r.ctx, "u", &tern.Copy{Place: p}, tern.RestoreOptions{}))
	}
	r.same("u", r.dump("t"))
}

// swallowing confirms each file and stores none, as a bucket behind a proxy does if the old file ends like the new.
type swallowing struct{ *place }

func (swallowing) Put(context.Context, string, []byte) error { return nil }

func TestBugAMendThatWasNotStoredSucceeds(t *testing.T) {
	t.Parallel()
	r, sound := newRig(t), newPlace()
	r.fill(testkit.Seed(t), 100)
	r.backUp("t", "b")
	r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: sound}))
	piece := sound.puts[slices.IndexFunc(sound.puts, isPiece)]
	index := sound.puts[slices.IndexFunc(sound.puts, func(name string) bool { return filepath.Base(name) == "index" })]
	for _, name := range []string{piece, index} {
		p := sound.clone()
		p.files[name] = bytes.Clone(p.files[name])
		p.files[name][0] ^= 1
		if r.CopyOut(r.ctx, "b", &tern.Copy{Place: swallowing{p}}) == nil {
			t.Errorf("the copy succeeded, and %s is still damaged", name)
		}
	}
}

func TestBugARottenPieceWithoutAnIndexIsKept(t *testing.T) {
	t.Parallel()
	r, p := newRig(t), newPlace()
	r.fill(testkit.Seed(t), 100)
	r.backUp("t", "b")
	r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: p}))
	piece := p.puts[slices.IndexFunc(p.puts, isPiece)]
	p.files[piece][0] ^= 1
	maps.DeleteFunc(p.files, func(name string, _ []byte) bool { return filepath.Base(name) == "index" })
	if r.CopyOut(r.ctx, "b", &tern.Copy{Place: swallowing{p}}) == nil {
		t.Errorf("the copy succeeded, and %s is still damaged", piece)
	}
	r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: p}))
}

// B145. A run without the rules ended before it had tidied up, and its table has been protected since.
func TestACopyThatIsRunAgainGivesAProtectedTableNoRules(t *testing.T) {
	t.Parallel()
	r, p := newRig(t), newPlace()
	r.must(r.CreateTable(r.ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxVersions: 1}}}}))
	r.backUp("t", "b")
	r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: p}))
	var draft string
	p.before = func(string) error {
		tables, err := r.ListTables(r.ctx)
		draft = tables[0].Name // It sorts before its ledger and t.
		return err
	}
	r.must(r.CopyIn(r.ctx, "u", &tern.Copy{Place: p, Workers: 1}, tern.RestoreOptions{}))
	p.before = nil
	r.backUp("u", draft) // The last thing that a run deletes.
	r.must(r.AlterTable(r.ctx, "u", tern.SetProtected(true)))
	r.must(r.Table("u").Apply(r.ctx, []byte("a"), tern.Put("f", nil, 1, []byte("older")), tern.Put("f", nil, 2, []byte("newer"))))
	want := r.dump("u")

	if err := r.CopyIn(r.ctx, "u", &tern.Copy{Place: p}, tern.RestoreOptions{KeepRules: true}); !errors.Is(err, tern.ErrPrecondition) {
		t.Errorf("the run with the rules ended with %v", err)
	}
	r.same("u", want)
	r.must(r.CopyIn(r.ctx, "u", &tern.Copy{Place: p}, tern.RestoreOptions{}))
}
