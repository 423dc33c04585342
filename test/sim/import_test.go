package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/cli/transfer"
)

func TestAnImportKeepsGoingPastAServerThatItCannotReachAndSavesNoProgress(t *testing.T) {
	simulate(t, calm(), func(tr *trial) {
		ctx := tr.within(repairLimit)
		tr.must(tr.admin.CreateTable(ctx, tern.Schema{Name: "imported", Families: oneFamily}, []byte("z")))
		tr.must(tr.admin.Move(ctx, "imported", []byte("a"), tr.servers[0].Name))
		tr.must(tr.admin.Move(ctx, "imported", []byte("z"), tr.servers[1].Name))
		c, err := tr.connect(ctx)
		tr.must(err)
		im := &transfer.Import{Job: transfer.Job{Table: "imported", Format: transfer.CSV, ProgressFile: filepath.Join(t.TempDir(), "progress")}, Timestamp: 1000, Pipe: true}
		tr.must(im.Use(ctx, c))
		in, out := io.Pipe()
		ended := make(chan error, 1)
		tr.inBackground(func(context.Context) { ended <- im.Run(ctx, in) })

		bytes, pairs := 0, int64(0)
		write := func(text string) {
			n, err := io.WriteString(out, text)
			tr.must(err)
			bytes += n
		}
		writeFor := func(spell time.Duration) {
			for began := time.Now(); time.Since(began) < spell; pairs++ {
				write(fmt.Sprintf("a%d,v\nz%d,v\n", pairs, pairs))
				time.Sleep(50 * time.Millisecond)
			}
			time.Sleep(time.Second / 2)
		}
		require := func(prefix string, want int64) {
			if rows, err := tr.admin.Table("imported").Count(ctx, tern.Prefix([]byte(prefix))); err != nil || rows != want {
				t.Errorf("%d rows of %d begin with %s: %v", rows, want, prefix, err)
			}
		}
		write("key,f:a\n")
		writeFor(2 * time.Second)
		heal, beforeCut := tr.sever(tr.clients[len(tr.clients)-1:], hostsOf(tr.servers[1])), bytes
		writeFor(4 * time.Second)
		require("a", pairs)
		var saved struct{ Bytes int }
		text, err := os.ReadFile(im.ProgressFile)
		tr.must(err)
		if tr.must(json.Unmarshal(text, &saved)); saved.Bytes == 0 || saved.Bytes > beforeCut {
			t.Errorf("it has saved %d bytes as written, and the cut came after %d", saved.Bytes, beforeCut)
		}
		heal()
		tr.must(out.Close())
		tr.must(<-ended)
		require("z", pairs)
	})
}
