package embedded

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/rpc/certs"
)

func issued(t *testing.T, authority string) *certs.Folder {
	dir, err := certs.Issue(authority, []string{"localhost"}, 1)
	must(t, err)
	folder, err := certs.Open(dir, slog.New(slog.DiscardHandler))
	must(t, err)
	return folder
}

// B83: etcd read the bad file for each new connection to a peer.
func TestBugABadNewCertificateStopsNoConnection(t *testing.T) {
	t.Parallel()
	folder := issued(t, t.TempDir())
	c := newTrioWith(t, folder)
	c.write(0, 1)
	must(t, os.WriteFile(filepath.Join(folder.Dir, certs.NodeFile), []byte("cut short"), 0o600))
	c.stop(0, 1)
	var err error
	c.members[0], err = StartMember(c.ctx, c.alone(0))
	must(t, err)
	c.write(0, 1)
}

func TestEtcdIsGivenARenewedCertificate(t *testing.T) {
	t.Parallel()
	authority := t.TempDir()
	folder := issued(t, authority)
	name, release := keptPair(folder)
	defer release()
	renewed := issued(t, authority).Kept()
	ctx, cancel := context.WithTimeout(t.Context(), 10*etcd.CallTimeout)
	defer cancel()
	must(t, backoff.Until(ctx, func() error {
		if kept, err := os.ReadFile(name); !bytes.Equal(kept, renewed) {
			return errors.Join(errors.New("it has the old one"), err)
		}
		return nil
	}))
}
