package sitecheck

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

const table = "rows"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// process is a node or a follower, which is started again whenever it ends. Its group ID is its own, so that the firewall can tell its packets.
type process struct {
	name, port string
	gid        uint32

	mu      sync.Mutex
	running *os.Process
	down    bool // It is not to be started for now.
}

var lastGID uint32 = 61000

// supervise runs argv until ctx ends, or until it has ended by itself and again says no.
func supervise(ctx context.Context, all *sync.WaitGroup, name string, argv []string, again func(error) bool) *process {
	lastGID++
	p := &process{name: name, gid: lastGID}
	all.Go(func() {
		log := must(os.OpenFile(filepath.Join(*out, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
		defer func() { _ = log.Close() }()
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
			cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: p.gid}}
			p.mu.Lock()
			started := !p.down && cmd.Start() == nil
			p.running = cmd.Process
			p.mu.Unlock()
			if !started {
				continue
			}
			if err := cmd.Wait(); cmd.ProcessState.Exited() && !again(err) {
				return
			}
		}
	})
	return p
}

func (p *process) signal(s syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.down = s == syscall.SIGKILL; p.running != nil {
		_ = p.running.Signal(s)
	}
}

// site is a cluster of three nodes of each role.
type site struct {
	name string
	local.Manifest
	*tern.Client
	nodes []*process
}

func newSite(t *testing.T, name string, port int) *site {
	c := must(local.Start(t.Context(), local.Options{
		Binary: *program, Dir: filepath.Join(t.TempDir(), name), Masters: 3, Servers: 3, Port: port, ShareDisk: true,
		ServerArgs: []string{"--buffer-bytes=24MiB", "--cache-bytes=32MiB"},
	}))
	s := &site{name: name, Manifest: c.Manifest}
	c.Stop()
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	for _, n := range s.Nodes {
		p := supervise(t.Context(), &all, name+"-"+n.Name, n.Argv, func(error) bool { return true })
		_, p.port, _ = strings.Cut(n.Addr, ":")
		s.nodes = append(s.nodes, p)
	}
	insist(t, "connecting to "+name, func(context.Context) (err error) {
		s.Client, err = s.Connect(t.Context())
		return err
	})
	t.Cleanup(s.Close)
	return s
}

func (s *site) masters() string { return strings.Join(s.Seeds()[:3], ",") }

// command runs tern against the site.
func (s *site) command(ctx context.Context, args ...string) ([]byte, error) {
	cmd, said := exec.CommandContext(ctx, *program, append(args, "--masters", s.masters())...), new(strings.Builder)
	cmd.Stderr = said
	printed, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("tern %s: %w: %s", strings.Join(args, " "), err, said)
	}
	return printed, err
}

// patience bounds each step that needs sound sites. No time is judged here.
const patience = 3 * time.Minute

func insist(t *testing.T, what string, try func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for err := try(ctx); err != nil; err = try(ctx) {
		if note("%s: %.300v", what, err); ctx.Err() != nil {
			t.Fatalf("%s: %v", what, err)
		}
		time.Sleep(time.Second)
	}
}

func note(format string, args ...any) {
	fmt.Println(time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// firewall drops the packets that match any of some rules, until heal is called.
func firewall(t *testing.T, rules ...string) (heal func()) {
	name := fmt.Sprint("cut", time.Now().UnixNano())
	nft := func(script string) { testkit.Check(t, exec.Command("nft", script).Run()) }
	nft(fmt.Sprintf("table inet %s { chain out { type filter hook output priority 0; %s drop; }; }", name, strings.Join(rules, " drop; ")))
	return func() { nft("delete table inet " + name) }
}

// towards is the rule for what some processes send to some nodes.
func towards(from, to []*process) string {
	var gids, ports []string
	for _, p := range from {
		gids = append(gids, fmt.Sprint(p.gid))
	}
	for _, p := range to {
		ports = append(ports, p.port)
	}
	return fmt.Sprintf("meta skgid { %s } tcp dport { %s }", strings.Join(gids, ", "), strings.Join(ports, ", "))
}
