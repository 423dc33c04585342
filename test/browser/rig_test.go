package browser

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/terntables/tern/internal/base/testkit"
)

const timeout = 2 * time.Minute

var (
	shots        = flag.String("shots", "", "save screenshots in this folder")
	tokenPattern = regexp.MustCompile(`tern_\w+`)
)

func TestMain(m *testing.M) {
	defer testkit.RemoveProgram()
	m.Run()
}

// build runs go in Tern's own module.
func build(args ...string) error {
	if out, err := exec.Command("go", append([]string{"-C", "../.."}, args...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type node struct {
	Name, HTTP string
	PID        int
}

type cluster struct {
	t     *testing.T
	dir   string
	Nodes []node
}

func up(t *testing.T, flags ...string) *cluster {
	c := &cluster{t: t, dir: t.TempDir()}
	c.start(append([]string{"up", "--port", "0", "--dir", c.dir}, flags...)...)
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		manifest, err := os.ReadFile(filepath.Join(c.dir, "cluster.json"))
		if err == nil || time.Since(began) > timeout {
			must(t, err)
			must(t, json.Unmarshal(manifest, c))
			return c
		}
	}
}

func (c *cluster) command(args ...string) *exec.Cmd {
	cmd := exec.Command(testkit.Program(c.t), args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "TERN_CLUSTER="+c.dir), c.t.Output()
	return cmd
}

func (c *cluster) start(args ...string) *testkit.Process {
	p := testkit.Start(c.t, c.command(args...))
	c.t.Cleanup(p.Terminate)
	return p
}

func (c *cluster) run(args ...string) string {
	c.t.Helper()
	out, err := c.command(args...).Output()
	must(c.t, err)
	return string(out)
}

func (c *cluster) node(name string) node {
	for _, n := range c.Nodes {
		if n.Name == name {
			return n
		}
	}
	panic("no node " + name)
}

func (c *cluster) kill(name string) { must(c.t, syscall.Kill(c.node(name).PID, syscall.SIGKILL)) }

type browser struct {
	t   *testing.T
	ctx context.Context

	mu         sync.Mutex
	complaints []chromedp.ConsoleMessage
}

// open starts a browser that can reach nothing but loopback.
func open(t *testing.T) *browser {
	ctx, end := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.NoSandbox, chromedp.IgnoreCertErrors, chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(end)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	b := &browser{t: t, ctx: ctx}
	b.do(chromedp.EmulateViewport(1500, 940))
	messages := chromedp.Console(ctx)
	go func() {
		for message, err := range messages {
			if b.mu.Lock(); err == nil {
				b.complaints = append(b.complaints, message)
			}
			b.mu.Unlock()
		}
	}()
	return b
}

// hasNoComplaints fails if a script has thrown, a fetch has failed, or the security policy has been broken.
func (b *browser) hasNoComplaints() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, message := range b.complaints {
		b.t.Errorf("the browser says: %+v", message)
	}
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	must(b.t, chromedp.Do(b.ctx, steps...))
}

func (b *browser) visit(url string) { b.do(chromedp.Navigate(url)) }

func (b *browser) eval(script string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](script))
	must(b.t, err)
	return text
}

func (b *browser) until(script string) {
	b.t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if ok, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](script)); ok {
			return
		} else if time.Since(began) > timeout {
			b.hasNoComplaints()
			b.t.Fatalf("never true: %s (%v), in:\n%.5000s", script, err, b.eval(`document.body.innerText`))
		}
	}
}

func (b *browser) sees(selector string, texts ...string) {
	b.t.Helper()
	b.until(fmt.Sprintf(`%q.split('\u0001').every(text => document.querySelector(%q).innerText.includes(text))`, strings.Join(texts, "\x01"), selector))
}

// click presses the mouse just inside the right edge of an element.
func (b *browser) click(selector string) {
	b.t.Helper()
	b.sees(selector)
	at, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]float64](fmt.Sprintf(
		`{ const box = document.querySelector(%q).getBoundingClientRect(); [box.right - 20, box.top + box.height / 2] }`, selector)))
	must(b.t, err)
	b.do(chromedp.MouseClickXY(at[0], at[1]))
}

func (b *browser) shoot(name string) {
	if *shots != "" {
		png, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
		must(b.t, err)
		must(b.t, os.WriteFile(filepath.Join(*shots, name+".png"), png, 0o644))
	}
}
