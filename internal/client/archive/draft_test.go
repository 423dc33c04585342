package archive_test

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugAResumedCopyInMendsItsDraft(t *testing.T) {
	t.Parallel()
	r, p := newRig(t), newPlace()
	r.fill(testkit.Seed(t), 100)
	key := []byte("0 first")
	r.must(r.Table("t").Apply(r.ctx, key, tern.Put("plain", nil, 1, []byte("right"))))
	r.backUp("t", "b")
	r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: p}))
	want := r.dump("t")
	for table, harm := range map[string]func(draft string) error{
		"dropped": func(draft string) error { return r.DropRows(r.ctx, draft, tern.All()) },
		"deleted": func(draft string) error { return r.Table(draft).Delete(r.ctx, key) },
		"changed": func(draft string) error {
			return r.Table(draft).Apply(r.ctx, key, tern.Put("plain", nil, 1, []byte("wrong")))
		},
	} {
		p.before = func(name string) error {
			if strings.HasSuffix(name, "/2/index") {
				return errBroken
			}
			return nil
		}
		if err := r.CopyIn(r.ctx, table, &tern.Copy{Place: p, Workers: 1}, tern.RestoreOptions{}); !errors.Is(err, errBroken) {
			t.Fatalf("the first run ended with %v", err)
		}
		tables, err := r.ListTables(r.ctx)
		r.must(err)
		r.must(harm(tables[0].Name)) // The draft sorts first.
		p.before = nil
		job := &tern.Copy{Place: p}
		r.must(r.CopyIn(r.ctx, table, job, tern.RestoreOptions{}))
		r.same(table, want)
		testkit.Equal(t, "the cells", int(job.Cells.Load()), strings.Count(want, "\n"))
	}
}

func TestBugABackupAndItsCopyKeepTheWholeDefinition(t *testing.T) {
	t.Parallel()
	r, p := newRig(t), newPlace()
	want := tern.Schema{
		Name: "t", Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: time.Hour}}}, NoBloomFilters: true, TierAfter: time.Minute, MaxBytes: 1 << 20,
	}
	r.must(r.CreateTable(r.ctx, want))
	r.backUp("t", "first")
	_, err := r.CopyBackup(r.ctx, "b", "first", time.Time{})
	r.must(err)
	r.must(r.CopyOut(r.ctx, "b", &tern.Copy{Place: p}))
	for _, keep := range []bool{true, false} {
		r.must(r.RestoreTable(r.ctx, "restored", "b", tern.RestoreOptions{KeepRules: keep}))
		r.must(r.CopyIn(r.ctx, "copied", &tern.Copy{Place: p}, tern.RestoreOptions{KeepRules: keep}))
		for _, want.Name = range []string{"restored", "copied"} {
			got, err := r.DescribeTable(r.ctx, want.Name)
			if r.must(err); !reflect.DeepEqual(got, want) {
				t.Errorf("the table is %+v, and not %+v", got, want)
			}
			r.must(r.DropTable(r.ctx, want.Name))
		}
		want.Families[0].Rule, want.TierAfter = tern.Rule{}, 0
	}
}
