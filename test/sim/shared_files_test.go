package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugACompactionLeavesDeletedBytesInASharedFile(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*stage){
		"beside it": func(*stage) {},
		"backed up": func(st *stage) {
			_, err := st.admin.CreateBackup(st.within(serviceLimit), "kept", "other", time.Now().Add(time.Hour))
			st.must(err)
		},
		"restored": func(st *stage) { // B586.
			ctx := st.within(serviceLimit)
			_, err := st.admin.CreateBackup(ctx, "kept", "other", time.Now().Add(time.Hour))
			st.must(err)
			for _, table := range []string{"copy1", "copy2"} { // Together they outweigh the dead section.
				st.must(st.admin.RestoreTable(ctx, table, "kept", tern.RestoreOptions{}))
			}
			st.must(st.admin.DeleteBackup(ctx, "kept"))
		},
		"a new leader": func(st *stage) { // B580. The backup keeps the file until that leader has gone.
			_, err := st.admin.CreateBackup(st.within(serviceLimit), "kept", "other", time.Now().Add(time.Hour))
			st.must(err)
		},
		"moved away": func(st *stage) {
			st.must(st.admin.Move(st.within(serviceLimit), "other", []byte("a"), st.receiver.Name))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				const secret = "zZq8#kP2!vX9$mW4&"
				ctx := st.within(serviceLimit)
				for _, table := range []string{"other", "third"} {
					st.must(st.admin.CreateTable(ctx, tern.Schema{Name: table, Families: []tern.Family{{Name: "f"}}}))
				}
				st.must(st.admin.Move(ctx, "other", []byte("a"), st.owner.Name))
				st.must(st.admin.Table("other").Put(ctx, []byte("a"), "f", nil, []byte("kept")))
				st.put("a", secret)
				st.must(st.admin.Compact(ctx, "third")) // Each server then flushes all its tablets together.
				time.Sleep(10 * time.Second)
				shared := st.rows(notes)[0].Contents.Slices[0].Section.File
				if st.rows("other")[0].Contents.Slices[0].Section.File != shared || st.fileWith([]byte(secret)) == "" {
					t.Fatal("the value is in no shared file")
				}
				meanwhile(st)
				st.must(st.admin.Table(notes).Delete(ctx, []byte("a")))
				st.must(st.admin.Compact(ctx, notes))
				if name == "a new leader" {
					time.Sleep(30 * time.Second)
					st.killMasters()()
					st.eventually(serviceLimit, func(ctx context.Context) error {
						if err := st.admin.DeleteBackup(ctx, "kept"); !errors.Is(err, tern.ErrNotFound) {
							return err
						}
						return nil
					})
				}
				time.Sleep(40 * time.Second)
				if file := st.fileWith([]byte(secret)); file != "" && name == "backed up" {
					testkit.KnownBug(t, 575)("the deleted value is still in %s", file)
				} else if file != "" {
					t.Errorf("the deleted value is still in %s", file)
				}
				if rows, err := st.admin.Table("other").Count(st.within(serviceLimit), tern.All()); rows != 1 {
					t.Errorf("the other table has %d rows: %v", rows, err)
				}
			})
		})
	}
}
