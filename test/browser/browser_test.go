// Package browser tests the console in Chromium, against the real program. It is a module
// of its own, so that Tern does not depend on a browser's driver. Run it with .ci/run browser.
package browser

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"

	"github.com/chromedp/chromedp"
)

func TestAHotRangeIsSeenToSplitAndSpread(t *testing.T) {
	c := up(t, "--masters", "3", "--servers", "6", "--stores", "4")
	b := open(t)
	b.visit("http://" + c.node("master-3").HTTP)
	b.sees("#verdict", "All is well")
	b.sees(".tiles", "Table servers\n6")

	calm := "1"
	if *shots != "" {
		calm = "15" // For a fuller picture.
	}
	bench := c.start("bench", "hot-range", "--devices", "120", "--tablets", "24", "--fleet-rate", "30000", "--scans", "100",
		"--rate", "200000", "--calm", calm, "--seconds", "600")
	b.until(`parseInt(document.querySelector('.tile strong').textContent) >= 32`) // From 24 tablets.
	// Pointing down the right edge of the map must find busy tablets on most servers.
	b.until(`{
		const map = document.querySelector('.heat canvas'), box = map.getBoundingClientRect(), busy = new Set();
		for (let y = 0; y < box.height; y += 2) {
			map.dispatchEvent(new PointerEvent('pointermove', {clientX: box.right - 20, clientY: box.top + y}));
			const [, load, server] = document.querySelector('.tip').textContent.match(/([\d,]+) a second on (server-\d)/) ?? [];
			if (load?.replace(',', '') > 4000) busy.add(server);
		}
		map.dispatchEvent(new PointerEvent('pointerleave'));
		busy.size >= 4
	}`)
	b.sees(".events", "split a tablet", "its load was", "moved a tablet", "to even out load")
	b.until(`[...document.querySelectorAll('.reading > span')].filter(e => parseFloat(e.lastChild.data) > 0).length === 6`)
	if *shots != "" {
		time.Sleep(10 * time.Second)
	}
	b.shoot("hot-range")
	b.click(`a[href*="by=server"]`)
	b.sees(".legend", "the brighter")
	b.shoot("hot-range-by-server")

	b.click(".heat canvas[width]")
	b.sees("main", "Files of one tablet", "bench-hot-range", "served")
	c.run("flush", b.eval(`document.querySelector('select').value`))
	b.sees("main", ".sorted")
	b.shoot("tablets")
	b.click(`main a[href^="#rows"]`)
	b.sees("main", "50 rows")
	b.click(`a[href*="as=hex"]`)
	b.sees("td code", "000000")
	b.shoot("rows")
	b.click(`nav a[href="#nodes"]`)
	b.sees("main", "6 table servers", "4 storage nodes", "store-4", "3 masters")
	b.shoot("nodes")
	bench.Terminate()

	b.click(`nav a[href="#overview"]`)
	c.kill("server-2")
	c.kill("store-4")
	b.sees(".notice.bad", "server-2 died", "store-4 is down")
	b.sees("#verdict", "for a person to do")
	b.shoot("trouble")
	b.click(`nav a[href="#events"]`)
	b.sees(".events", "its process is gone", "a storage node is down")
	b.shoot("events")
	b.hasNoComplaints()

	leader := strings.TrimSuffix(b.eval(`document.querySelector('#leader').textContent`), " leads")
	c.kill(leader)
	other := map[bool]string{true: "master-2", false: "master-1"}[leader == "master-1"]
	b.visit("http://" + c.node(other).HTTP + "/#events?kind=fence")
	b.sees(".events", "server-2", "its process is gone")
	c.kill(other)
	b.sees("#error", "This master does not answer")
}

func TestHostileRowsAreOnlyText(t *testing.T) {
	c := up(t, "--servers", "1")
	hostile := []string{`"><img src=x onerror=alert(1)>`, `#overview?a=b&c=%ff+`, `</code><script>alert(2)</script>`, `\x00\xff\x0a\xe2\x80\xae`, `javascript:alert(3)`}
	hostile = append(hostile, strings.Repeat("W", 4000))
	c.run("table", "create", "t", "f")
	for _, text := range hostile {
		c.run("put", "t", text, "f:q="+text)
		c.run("split", "t", text)
	}
	b := open(t)
	for _, page := range []string{"rows", "tablets", "events", "overview"} {
		b.visit("http://" + c.node("master-1").HTTP + "/#" + page)
		b.sees("main", map[bool]string{true: hostile[4], false: hostile[0]}[page == "overview"])
		b.until(`!document.querySelector('main img, main script, a[href]:not([href^="#"])') && document.body.scrollWidth <= innerWidth`)
		b.shoot("hostile-" + page)
	}
	b.click(`nav a[href="#rows"]`)
	b.sees("main", append(hostile, "6 rows")...)
	b.do(chromedp.SendKeys(chromedp.CSS("input[name=prefix]"), hostile[1]+"\r"))
	b.sees("main", "1 row\n", hostile[1])
	b.hasNoComplaints()
}

func TestASecuredConsoleShowsATokenWhatItMaySee(t *testing.T) {
	c := up(t, "--servers", "1", "--secure")
	c.run("table", "create", "t", "f")
	c.run("put", "t", "row", "f:q=secret")
	token := func(args ...string) string {
		return tokenPattern.FindString(c.run(append([]string{"token", "create"}, args...)...))
	}
	site := c.node("master-1").HTTP

	b := open(t)
	b.visit("https://x:" + token("weak", "--monitor", "--write", "t") + "@" + site + "/api/rows?table=t")
	b.sees("body", "the right to read")
	b.until(`!document.body.innerText.includes('secret')`)

	c.run("table", "create", "private", "f")
	b = open(t)
	b.visit("https://x:" + token("reader", "--read", "t") + "@" + site + "/")
	b.sees("main", "secret")
	b.until(`!document.body.textContent.includes('private')`)

	b = open(t)
	b.visit("https://x:" + token("strong", "--admin", "*") + "@" + site + "/#rows?table=t")
	b.sees("main", "secret")
	b.click(`nav a[href="#overview"]`)
	b.sees(".events", "made a token")
	b.hasNoComplaints()
	c.run("token", "revoke", "strong")
	b.until(`!document.querySelector('#error').hidden`)
}

func TestAMadeUpClusterOfAMillionTablets(t *testing.T) {
	program := filepath.Join(t.TempDir(), "made-up")
	must(t, build("test", "-c", "-o", program, "./internal/app/console"))
	madeUp := exec.Command(program, "-test.run", "AmongAMillion", "-serve")
	_, err := madeUp.StdinPipe() // It ends when this does.
	must(t, err)
	out, err := madeUp.StdoutPipe()
	must(t, err)
	madeUp.Stderr = os.Stderr
	defer testkit.Start(t, madeUp).Terminate()
	var site string
	_, err = fmt.Fscan(out, &site)
	must(t, err)

	b := open(t)
	for _, page := range []struct{ name, text string }{{"overview", "it was made up"}, {"nodes", "400 storage nodes"}, {"events", "split 1,000"}} {
		b.visit("about:blank")
		b.visit(site + "/#" + page.name)
		b.sees("main", page.text)
		t.Log(page.name, b.eval(`Math.round(performance.now()) + ' ms, ' + document.querySelectorAll('*').length + ' elements, ' +
			performance.getEntriesByType('resource').reduce((n, r) => n + r.transferSize, 0) + ' bytes fetched'`))
		b.shoot("million-" + page.name)
	}
	b.visit(site + "/#nodes")
	b.sees("main", "600 table servers")
	b.eval(`document.querySelector('.long').scrollTop = 300; window.before = document.querySelector('.long').innerText`)
	b.until(`{ const list = document.querySelector('.long'); list.innerText !== before && list.scrollTop === 300 }`)
	b.visit(site + "/#overview")
	b.sees("main", "1,200,000", "Recovering 2,000 tablets of server-600", "37%", "Repairing 5,000 files")
	b.hasNoComplaints()
}
