package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/errs"
)

const (
	clusterVariable = "TERN_CLUSTER"
	defaultDir      = "tern-data"
)

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// target is where to look for a cluster: in a file, or else at some addresses.
type target struct {
	file  string
	addrs []string
	guess bool // The user named no cluster, and these are only the default addresses.
}

// named returns the cluster that the user named, if any. A flag comes before the
// environment, which is more easily forgotten.
func (a *app) named() (target, bool) {
	if a.cluster == "" && len(a.masters) > 0 {
		return target{addrs: a.masters}, true
	}
	file := cmp.Or(a.cluster, os.Getenv(clusterVariable))
	if info, err := os.Stat(file); err == nil && info.IsDir() {
		file = filepath.Join(file, local.ManifestName)
	}
	return target{file: file}, file != ""
}

// usual returns the cluster of a `tern up` in its default folder, or else of one
// on its default ports.
func usual() target {
	file := filepath.Join(defaultDir, local.ManifestName)
	if _, err := os.Stat(file); err == nil {
		return target{file: file}
	}
	return target{addrs: []string{loopback(local.MasterPort), loopback(local.ServerPort)}, guess: true}
}

func (a *app) connect(ctx context.Context) (*scenario.Given, error) {
	if t, ok := a.named(); ok {
		return t.connect(ctx, a.credentials)
	}
	return usual().connect(ctx, a.credentials)
}

func (a *app) connectIfNamed(ctx context.Context, masters ...string) (*scenario.Given, error) {
	if len(masters) > 0 {
		return target{addrs: masters}.connect(ctx, a.credentials)
	}
	if t, ok := a.named(); ok {
		return t.connect(ctx, a.credentials)
	}
	return nil, nil
}

func (t target) connect(ctx context.Context, flags credentialFlags) (*scenario.Given, error) {
	var credentials tern.Credentials
	where := fmt.Sprintf("at %s: check that it runs, and that --masters has their --listen addresses (port %d by default)",
		strings.Join(t.addrs, ", "), local.MasterPort)
	if t.file != "" {
		manifest, err := local.Load(t.file)
		if err != nil {
			return nil, fmt.Errorf("%w: name the %s that 'tern up' keeps in its folder while it serves, or give --masters", err, local.ManifestName)
		}
		t.addrs, where = manifest.Seeds(), "of "+t.file+": if that is not the one, name it with --cluster or --masters"
		if credentials, err = manifest.Credentials(); err != nil {
			return nil, err
		}
	}
	for _, addr := range t.addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, fmt.Errorf("bad address %q: write it as host:port", addr)
		}
	}
	credentials, err := flags.load(credentials)
	if err != nil {
		return nil, err
	}
	client, err := credentials.Connect(ctx, t.addrs...)
	switch {
	case errors.Is(err, tern.ErrUnauthenticated):
		return nil, fmt.Errorf("%w\nGive the cluster's authority by --ca, and a token by $%s or --token-file", err, tokenVariable)
	case errors.Is(err, tern.ErrUnavailable) && t.guess && credentials.TLS == nil:
		// How each address failed would be only noise, so err is wrapped and not shown.
		return nil, fmt.Errorf("no cluster answers at %s: start one with 'tern up', or name yours with --cluster or --masters%.0w", t.addrs[0], err)
	case errs.Is(err, errs.Busy): // A node has answered.
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("cannot reach the cluster %s\n%w", where, err)
	}
	return &scenario.Given{Client: client, File: t.file, Credentials: credentials}, nil
}
