for (const button of document.querySelectorAll(".code button")) {
  button.addEventListener("click", () => {
    // navigator.clipboard exists only on HTTPS and loopback origins.
    getSelection().selectAllChildren(button.nextElementSibling);
    if (document.execCommand("copy")) button.textContent = "Copied";
  });
}

for (const input of document.querySelectorAll("input[type=search]")) {
  input.addEventListener("input", () => {
    for (const row of input.parentElement.querySelectorAll("tbody tr")) {
      row.hidden = !row.textContent.toLowerCase().includes(input.value.toLowerCase());
    }
  });
}

// A page from the back-forward cache keeps what was typed for the next search.
addEventListener("pageshow", ({ persisted }) => {
  if (persisted) for (const form of document.forms) form.reset();
});

// The labels' size depends on the window's width.
function hideOverlappingLabels() {
  const visibleBoxes = [];
  for (const label of document.querySelectorAll("svg text")) {
    const box = label.getBoundingClientRect();
    const hasOverlap = visibleBoxes.some(
      (other) => box.left < other.right && other.left < box.right && box.top < other.bottom && other.top < box.bottom,
    );
    label.setAttribute("visibility", hasOverlap ? "hidden" : "visible");
    if (!hasOverlap) visibleBoxes.push(box);
  }
}

hideOverlappingLabels();
addEventListener("resize", hideOverlappingLabels);
